# A large value stayed unreadable, though the log still had it

Script: `disk_logged_value_unused`. **Fixed.**

- **Found by** reading the code, and then shown on real processes.
- **How it showed.** A save was bad in the blob file of every member. It got TRYAGAIN for good, while each member's log had a good copy, until the log moved on.
- **Cause.** Only the peers' states, and entries that had not been applied, were looked at.
- **Fix.** If no peer supplies a value, a node looks through its own log, once, for one with the same hash. It then supplies the others. A value from before format 7 has no hash, and is left.
- **Test.** `TestAValueThatNoPeerHasIsMendedFromTheLog` in `internal/store`. The tests that need a value with no good copy now spoil the log's copy too.
- **Cost.** One read of the chain's log for such values, during which the node's other mends wait.
