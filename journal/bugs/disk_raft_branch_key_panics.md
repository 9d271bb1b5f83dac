# A bad key on a branch page of raft.db killed a manager at its start

Script: `disk_raft_branch_key_panics`. **Fixed.**

- **Found by** independent testing of `0f3df3e`.
- **How it showed.** One bit flipped in a key's length, and the manager died with a stack trace and no advice.
- **Cause.** Only the lengths on leaves were checked. Bolt's own check then read the key, on a goroutine where the fault cannot be caught.
- **Fix.** A start first checks that each branch page holds its keys.
- **Test.** `TestABadPageOfTheLogIsAnErrorAndNoPanic` in `internal/manager`.
- **Cost.** A start reads the file into memory once.
