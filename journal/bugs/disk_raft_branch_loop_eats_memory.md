# A page of raft.db that was its own child had a manager take all memory

Script: `disk_raft_branch_loop_eats_memory`. **Fixed.**

- **Found by** independent testing of `96b4ed3`.
- **How it showed.** After one flipped bit a manager hung at its start, logged nothing, and took a gigabyte within half a minute.
- **Cause.** The start read every entry before it had checked that the pages form a tree.
- **Fix.** It first checks that no page has two parents, or lies below itself.
- **Test.** `TestABadPageOfTheLogIsAnErrorAndNoPanic` in `internal/manager`.
- **Cost.** None.
