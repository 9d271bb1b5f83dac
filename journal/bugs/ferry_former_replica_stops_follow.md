# Moving a slot to a master that was once a replica stops the follower

Scripts: `ferry_former_replica_stops_follow`. **Fixed.**

- **Found by** a new tester of the fix that asks every holder of a key (`93cff49b`).
- **Promise.** import.md, The same source: a move is followed unless a master has "started or been promoted since the import last looked".
- **How it showed.** Before the import began, a replica had `CLUSTER RESET SOFT` and joined again as an empty master. It got a slot under a writer. The import said that the source may be another, and exited with 1. Picket lost nothing.
- **Cause.** `hasKeptAll` needs `parent == ""` of a master that is new to it, and `master_replid2` stays from a promotion that came before the last look.
- **Runs.** Broken in 2 of 2. The control held. It held on `93cff49b^` and on `07516e4a`, so **that fix caused it**.
- **Fix.** A new master has taken nobody's place if the master that it once followed is still there, in the stream of the last look. `wasDrained` had the same mistake, and asks the same question.
- **Test.** `TestMovedSlotsAreDoubtedUnlessEveryMasterHasKeptAll` in `internal/tools/importer`.
- **Cost.** If that master has since failed over, restarted, been drained or dropped its backlog, nothing dates the promotion, and a move under a writer still needs `--same-source`.
- **Replaced.** That fix [deleted keys](cargo_takeover_beside_old_master_deletes_keys.md). The import must now have seen the master while it had no slots.
