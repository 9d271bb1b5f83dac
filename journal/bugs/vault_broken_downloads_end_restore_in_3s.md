# A few seconds of broken S3 answers still end a restore

Scripts: `vault_broken_downloads_end_restore_in_3s`. **Open.**

- **Found by** a new tester of the fix for broken downloads.
- **How it showed.** A server that ignores `Range` cut each answer halfway for 6 s. The restore exited with 1 after 4 to 5 s, and changed nothing. It is to retry for ten minutes.
- **Cause.** `mayAskAgain` gives up after 8 answers in a row that bring no new byte, and their pauses add up to 2.5 s. `07516e4a` gave up after one, so the fix stays.
- **Fix.** None tried yet. The retries should be bounded by the time since the last new byte, and not by a count.
- **Test.** `test/known/vault_broken_downloads_end_restore_in_3s.py`, which is expected to fail.
