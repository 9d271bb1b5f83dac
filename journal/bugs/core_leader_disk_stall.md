# A leader whose disk hung was never deposed

Scripts: `core_leader_disk_stall`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on core.
- **How it showed.** With its disk frozen, a dead node's chains took no writes.
- **Cause.** Heartbeats need no disk, so no follower timed out.
- **Fix.** The leader sends none while a write of its own has been under way for 3 s.
- **Test.** `TestALeaderWhoseDiskHangsIsDeposed` in `internal/manager`.
- **Cost.** One sync of over 3 s can cost an election. A failover that meets such a disk takes about 5 s longer.
