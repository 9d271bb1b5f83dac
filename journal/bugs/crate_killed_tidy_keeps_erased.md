# An archive that was killed just after its manifest kept its first attempt's files for good

Scripts: `crate_killed_tidy_keeps_erased`. **Fixed.**

- **Found by** a new tester of the archive's fixes (`bed274d7`).
- **How it showed.** A carried-on first backup was killed after its manifest, while S3 was dropping its deletions. The restarted archive added cuts, and `--check` passed. The first attempt's snapshot stayed, with an erased player, and no command named it.
- **Cause.** `tidy` ran once, in the command that wrote the manifest. Nothing looked for leftovers later. The window is short unless deletions are slow or failing.
- **Runs.** Broken in 2 of 2. The control held. `07516e4a` has it too.
- **Fix.** `unfinished` is deleted last. An archive that starts beside that, or a stray snapshot or note, deletes the files from before the backup's end that neither the manifest nor a cut names. Later files stay, since another archive may be about to name them.
- **Test.** `TestAnArchiveDeletesWhatAKilledBackupHasLeft` in `internal/tools/backup`.
- **Cost.** One more listing as an archive starts. A plain `picket backup` that is killed there has not exited with 0, and its files stay until an archive goes on from it. So do stray changes of a chain that had been merged away, even then.
