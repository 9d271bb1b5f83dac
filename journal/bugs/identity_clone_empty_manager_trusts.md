# An empty manager in a copy of a cluster named the original's processes

Scripts: none. **Fixed.**

- **Found by** a test that failed now and then on a starved machine.
- **How it showed.** A copy's node was sent to the original's replaced manager. A node that had joined after `picket init` was always listed at the original's address.
- **Cause.** The empty manager took the log from its start, and doubted the addresses of the first map there (I8). That has no later nodes, and no members yet, so the manager could also find itself settled.
- **Fix.** An uprooting notes how far the folder's state had got, and a manager hands out no map until its own is as far.
- **Test.** `TestACopysEmptyManagerDoubtsTheLatestAddresses` in `internal/manager`.
- **Cost.** `manager.json` and the reply to a note have a new field, which earlier releases pass over.
