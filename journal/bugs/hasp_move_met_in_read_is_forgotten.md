# A move that a read met was forgotten, and the import deleted the migrated keys

Scripts: `hasp_move_met_in_read_is_forgotten`. **Fixed.**

- **Found by** a new tester of [the fix for open slots](sluice_open_slot_met_in_read_is_forgotten.md).
- **How it showed.** A move is called off with `SETSLOT STABLE` before the follower reads. Within half a second of that read, the giver dies and the receiver restarts. The follower deletes 50 wallets, and exits with 0.
- **Cause.** There were two. What a read or a look had met reached the disk only through its error, and a changed tenure gave the same error as a failover.
  By reading, errors lost it in four more ways: only the first of many reads' errors is returned, a change of role was checked first, a look that failed at a later master dropped what it had seen,
  and the fallback to another node dropped one of two errors. A plain import recorded only evictions.
  Second, a receiver that had restarted showed zero counts, which passed for proof that it had taken nothing. That needs no read: with the follower stopped during the move, it deleted the same 50 wallets.
- **Fix.** A sign of loss goes to disk in the read or look that meets it (`loss.go`). It is an open slot, an eviction, or a change in the tenure of the same process, other than the epoch that a demoted master shows.
  And if a replaced master cannot answer for itself, the nodes that are not excused must be the very processes that the last look saw. Each look records those, and then checks that the masters are still unchanged.
  The first fix alone makes the script hold. The second covers a move that nothing met.
- **Rejected,** by reasoning. An error of its own, as first planned, leaves the four other ways. To refuse every heir of a dead master would end the whole class, but each crash in Redis under writes would then need `--same-source`.
- **Test.** `TestASignOfLossIsOnDiskAsSoonAsItIsMet`, `TestAFailoverIsNoSignOfLossAndHidesNone`, `TestAPlainImportRecordsAMoveThatItMeets` and `TestOnlyTheSameSpareVouchesForADeadMaster` in `internal/tools/importer`.
- **Cost.** If a master dies, and since the last look a node has joined, or a master with no slots has restarted or left, the keys must be proved. Each look at a cluster has one more round trip to each master, and asks each master with no slots; a silent one delays it by up to 0.6 s.
  A follower under writes went through six planned failovers, a new master and two kills with no refusal, once on Redis 7.0 and once on Valkey 9.1.
- **What is left.** A giver that dies before any read or look has met its move, if the receiver is never in the cluster at a look, or was a replica or had failed at the last one, and has since restarted or is silent.
