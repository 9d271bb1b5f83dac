# A file that S3's client sent twice failed the backup

Scripts: `backup_s3_resent_put_fails`. **Fixed.**

- **Found by** independent testing of the fix for `backup_symlink_overwrites`, which caused it.
- **How it showed.** The server stored a snapshot and its answer was lost. The second try was refused, since the file existed.
- **Cause.** Snapshots are now written only if they are new.
- **Fix.** After a failed upload the object is read back, and counts as written if it has just the bytes that were sent.
- **Test.** `TestS3sClientMaySendAFileTwice` in `internal/tools/backup`.
- **Cost.** None.
