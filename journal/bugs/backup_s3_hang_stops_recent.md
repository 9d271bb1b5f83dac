# One request that S3 never answered stopped an archive's recent changes for good

Scripts: `backup_s3_hang_stops_recent`. **Fixed.**

- **Found by** independent testing of `4ee9624`.
- **How it showed.** Cuts went on, so nothing was said. A chain that was lost later came back only as of its last cut.
- **Cause.** S3's client has no deadline, and each round waits for the one before.
- **Fix.** An archive breaks a connection to S3 that has carried nothing for 30 s, and the request is sent again.
  [Other commands](backup_s3_hang_stalls_restore.md) wait longer.
- **Test.** `TestARequestThatS3NeverAnswersIsGivenUp` in `internal/tools/backup`.
- **Cost.** The recent changes fall up to 30 s behind in that case.
