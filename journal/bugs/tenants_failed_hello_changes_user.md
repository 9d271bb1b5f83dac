# A refused HELLO changed the connection's user

Scripts: `tenants_failed_hello_changes_user`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on users and tenants.
- **How it showed.** `HELLO 2 AUTH title2 ... SETNAME "shop 2"` got `ERR`, and the connection was title2's.
- **Cause.** It logged in before it checked the name.
- **Fix.** Every `AUTH`, or `HELLO` with `AUTH`, that gets an error leaves the connection with no user. That is done in one place, whatever the error. *Checking the name first* would run the next requests as the previous user.
- **Test.** `TestARefusedLoginLeavesNoUser` in `internal/server`.
- **Cost.** Redis keeps the old user. A client that goes on after a refused login now gets `NOAUTH`.
