# An archive that waits for its last cut still stores rounds in an earlier copy of itself

Scripts: `ferry_waiting_archive_spoils_copy`. **Fixed.**

- **Found by** a new tester of the fix that has an archive know its own backup (`39d00fb7`).
- **Promise.** backup.md: a running archive passes `--check`, and has a lost chain's changes up to the last second.
- **How it showed.** An archive's folder was replaced by an earlier copy. A second `picket archive` went on from that, while the first still waited. The second printed its cuts, but `--check` said "the archive is damaged: it lacks recent/000000000014" in 9 and 10 of 15 tries. The cuts stayed sound. `restore --chain`, which needs the rounds, was not tried.
- **Cause.** A copy has the same manifest, which is all that `addRound` checks. Only `addCut` asks for the last cut. So the first command stores and counts rounds under its own, higher numbers.
- **Runs.** Broken in 2 of 2. The control held. `07516e4a` does worse, and spoils the cuts, so the fix was incomplete.
- **Fix.** A round has the same check as a cut: the manifest and the last cut must both be the command's own. While either is missing, it stores no changes either.
- **Test.** `TestAnArchiveAddsNothingToAnEarlierCopyOfItself` in `internal/tools/backup`.
- **Cost.** Each round that has changes also reads the last cut. An archive that waits for that for longer than the feeds last cannot go on.
