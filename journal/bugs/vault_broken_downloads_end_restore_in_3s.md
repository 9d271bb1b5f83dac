# A few seconds of broken S3 answers ended a restore

Scripts: `vault_broken_downloads_end_restore_in_3s`. **Fixed.**

- **Found by** a new tester of the fix for broken downloads.
- **How it showed.** A server that ignores `Range` cut each answer halfway for 6 s, and the restore exited with 1. It is to retry for ten minutes.
- **Cause.** `mayAskAgain` gave up after 8 answers in a row that brought no new byte, and their pauses added up to 2.5 s.
- **Fix.** A download or listing is asked for again until ten minutes have passed since its last new byte, or ten answers have fallen silent.
- **Test.** `TestADownloadOutlastsManyBrokenAnswers` in `internal/tools/backup`.
- **Cost.** A server that breaks every answer is reported after ten minutes, with a warning after five seconds.
