# A member that missed a purge sends the erased player to the next replica that returns

Scripts: `trace_unpurged_member_replays_erased`. **Fixed.**

- **Found by** a new tester of the mends to clocks, scripts' time and erasing.
- **Promise.** "A replica that missed a purge comes back by a full copy" (docs/run/erasing.md).
- **How it showed.** n3 stopped. A player was written and erased, n2 stopped, and n1 was purged. n2 returned, and its log and blob files no longer had the player.
  Then n3 returned, and wrote the player, which it had never had, to its log and a blob file. The purge had exited with 1, as it does for absent nodes.
- **Cause.** By reading: the mark of 12eb3eaa is only on the nodes that ran the purge. A copy does not bring it along, but the returning node's feed has the old entries, and it is the tail from which the next learner fetches.
- **Runs.** `ced8ee35` failed 2 of 2 (once without the last `SET`), and the control held. `07516e4a` fails too.
- **Fix.** A copy brings its source's mark, and the learner saves that in `purged.inherited` before it installs the copy. The file is not the purge's own,
  since a purge writes what it saw at its start, and would lower a mark that came meanwhile. To mark every copy at its own position
  would have needed no message, but would make nodes copy in full in clusters that never purge.
- **Test.** `TestACopyBringsAlongWhatAPurgeCovered` in `test`.
- **Cost.** A small synced file for each copy of a purged chain. `07516e4a` neither asks for the mark nor sends one.
