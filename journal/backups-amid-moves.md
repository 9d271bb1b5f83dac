# A backup waits for the moves that are under way

**Decision.** A backup begins only once each chain has been seen without the second copy of an unfinished move (B12).

## The problem

A backup must hold nobody who was erased before it began. But an erasure reaches only the chain that serves the slot, and during a move the other chain has the rows too.
Testers found that three times, on real processes: [in a split's target](bugs/recover_backup_in_split_has_erased.md), [in its source](bugs/recover_backup_after_split_has_erased.md),
and [in a stalled merge's target](bugs/rust_backup_in_merge_has_erased.md).

## Options

| Option | Result |
|---|---|
| Leave the target's copy out, and take a new snapshot at the hand-over | Built, and undone. An archive could then [lose confirmed writes](bugs/sieve_archive_stops_at_hand_over.md) |
| Leave the source's rows out once the target's files have them, in a second snapshot | Built. It covered only the source, and its first form [lost request IDs](bugs/rust_backup_after_split_loses_ids.md) |
| Call the move off | Not built. It throws away hours of copying, and needs the managers, whose absence is one way for a move to stall |
| **Wait while the move makes progress, and fail if it makes none** | Chosen. The second snapshot, its filter and its note went |

Each chain need be clean only once, after the backup has begun. Any later copy is made from rows that the earlier erasures have already left. So a long series of moves delays a backup by one move, and not by all.

The command asks the chains, since they hand slots over without the managers. A node of the last release does not say, and the managers' list of moves stands in for it.

**One filter stays.** The plan was to wait for the rows of an ended move too. But a chain drops those only while the slots' new chain is whole (S8),
so one dead node would have stopped backups just when they matter most. The chain's own tenure marks those rows, and leaving them out takes three lines.

## Cost

- A backup or a new archive starts late by up to one move, which may be hours at a low `--copy-rate`. A running archive is not affected.
- While a move is stalled and both its chains answer, as with a cut link or no majority of managers, there is no backup at all. That can be mended, so no flag gets past it.
- A move whose chain is down may never end, and the other chains must still be rescued. So `--partial --spare-rows` goes on after half a minute.
- A copy that starts over while the backup waits counts as stalled until it is past its earlier mark. The backup then fails, and can be run again.
- A cluster that has ever moved slots gets one more question for each chain. That was not timed.

## Tested by someone else

- **`--partial` passed any stalled move,** and so held the erased player of the original report. It is now refused while both chains answer.
- **A backup never ended, even with `--partial`, while a merge's source was down.** The target begins its copy again and again, so its count of bytes went between 0 and 1.8 MB,
  and each change passed for progress. Only a new highest count does now. `TestTheOtherChainsAreRescuedAmidAMergeWhoseSourceIsDown` has it.
- **Held:** rescues with either end of a split or a merge down or lost, each restored and read. Six backups and an archive while the number of chains changed every 1.5 s, under sales:
  each backup took under 6 s and lacked the player who had just been erased, and in the four that were restored every sale was whole.

**A rescue needs consent.** It may hold a player whose erasure had reached only the chain that is down, and nothing that can be read knows of that erasure.
`--partial` used to warn and go on, so a scheduled backup could keep that player unnoticed. It now stops before it writes anything, unless `--spare-rows` is given too. The same test shows both.
To refuse for good, or to leave out the other chain, would give up the only backup of sound data. The spare rows alone could be left out of a target, but its tenure would then claim rows that the files lack, and a restored target could acquire the slots without them.
