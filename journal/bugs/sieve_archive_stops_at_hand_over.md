# An archive that began amid a merge kept nothing of the target after the hand-over

Scripts: `sieve_archive_stops_at_hand_over`. **Fixed,** by undoing `b8bd5410`, which caused it. No release has it.

- **Found by** a tester of that commit.
- **How it showed.** A chain with no part in the merge was down. The target was lost 23 s after the hand-over, and its restore lacked all 40 writes since, those to its own old slots too (2 of 2).
- **Cause.** The archive had left out the copy's rows, so it stopped the target's recent changes at the hand-over until a cut had a new snapshot. There is no cut while any chain is down.
- **Fix.** A backup has the copy's rows again, and the recent changes never stop.
- **Not chosen.** To undo it for archives alone: an archive can go on from any plain backup, and would have the same gap then. To store one chain's snapshot with no cut needs a new kind of file, and a restore that reads it.
- **Test.** Only the tester's script, which holds now, with and without its trigger. A Go test that slowed the merge with `--copy-rate` passed before the undoing too, and was dropped.
  Probably its merge had ended before the archive's first cut. A test must slow the links between nodes, as the script does.
- **Cost.** [A backup amid a stalled merge can hold an erased player](rust_backup_in_merge_has_erased.md) again.
