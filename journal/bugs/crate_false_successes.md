# Four commands exited with 0 for a job that was not whole

Scripts: none. **Fixed.**

- **Found by** independent testing of `07516e4a`, as leads.
- **How it showed.** An empty file, such as a failed export leaves, loaded with exit code 0. So did an export that had lost its beginning. `restore` and `export` of a backup that had found no cut warned, and exited with 0.
- **Cause.** The marks were checked in one direction, and no line means no mark. Only `backup` asked whether there was a cut.
- **Fix.** Both files are refused. `restore`, its `--check` and `export` exit with 3, as `backup` does. Backups of the formats before 3, which sought no cut, still only warn.
- **Test.** `TestLinesAreReadHoweverTheyWereSaved` and `TestAFileThatIsCutShortOrDamagedIsRefusedWithTheCause` in `internal/tools/importer`, and `TestNoUseOfABackupWithNoCutExitsWith0` in `internal/tools/backup`.
- **Cost.** The export of no keys cannot be told from a failed one, so loading it exits with 1.
