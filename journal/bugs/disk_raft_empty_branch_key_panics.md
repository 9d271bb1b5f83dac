# An empty key on a branch page of raft.db killed a manager at each start

Script: `disk_raft_empty_branch_key_panics`. **Fixed.**

- **Found by** independent testing of [the fix for keys that are too long](disk_raft_branch_key_panics.md).
- **How it showed.** One bit made a key's length 0, and the manager died at its first write, with a stack trace and no advice. So it could at its start, from a bit in the first page's header.
- **Cause.** Only a key's end was checked, and the headers of the first two pages were not.
- **Fix.** A start checks for empty keys, and the header of the one in use.
- **Test.** `TestABadPageOfTheLogIsAnErrorAndNoPanic` in `internal/manager`.
- **Cost.** None.
