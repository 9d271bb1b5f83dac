# A request behind a refused login ran as the previous user

Scripts: `tenants_k24_write_runs_as_previous_user`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on users and tenants.
- **How it showed.** A right password got `UNAVAILABLE` on a busy node, and the write behind it emptied the previous tenant's wallet.
- **Cause.** A failed login changed nothing.
- **Fix.** Every `AUTH`, or `HELLO` with `AUTH`, that gets an error leaves the connection with no user. That is done in one place, whatever the error.
- **Test.** `TestARefusedLoginLeavesNoUser` in `internal/server`.
- **Cost.** Redis keeps the old user. A client that goes on after a refused login now gets `NOAUTH`.
