# A former member's true disk keeps a chain from halting for a write that copies lost

Scripts: `mirror_stale_true_disk_excuses_copies`. **Fixed.**

- **Found by** a new tester of the third fix to [returning disks](known_returning_disk_cut.md).
- **Promise.** Promise 1, and rule C5: a chain whose members went on from copies halts for a write that a true disk brings back.
- **How it showed.** n5 crashed and left the view. The other four acknowledged a write, and were killed. Three came back on old `cp -a` copies, n1 on an empty folder, and n5 on its own disk.
  When n1's true disk returned, the write was only set aside. The chain served the older value, and took writes.
- **Cause.** `recover` works `FromCopies` out over all offers, also that of a node which had left the view before the write. Such a disk bounds nothing. Only those of members of every view that may have acknowledged a write should count.
- **Runs.** `323a0072` failed 2 of 2. The control, in which n5 stays down, halted as it should. `07516e4a` fails too.
- **Fix.** `restsOnCopies` lets a true disk bound the gap only if its node has been a member since the last view that opened. A restart with no restored folder is as before.
- **Test.** `TestC5TheTrueDiskOfAFormerMemberBoundsNoGap` in `internal/protocol/plan`, which failed before. The script and its control then held.
  `TestAWriteThatCopiesLackHaltsTheChain` in `test` shows the halt on real processes, but passed without this fix too.
- **Cost.** After a restart that never opened, no member is that old. One restored folder in the next restart then brings [the cost of a late copy](mirror_late_copy_halts_sound_chain.md).
