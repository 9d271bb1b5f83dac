# One request that S3 never answered hung an archive's first backup

Scripts: `backup_s3_hang_in_first_backup`. **Fixed.**

- **Found by** independent testing of `74c8987`.
- **How it showed.** `picket archive` kept running with no backup, and no alert fired.
- **Cause.** That backup opens the storage anew, and so had no deadline.
- **Fix.** It has [that of any backup](backup_s3_hang_stalls_restore.md), five minutes. The script waits only 100 s, and so still fails. Given 340 s it held, after 306.
- **Test.** `TestNoCommandWaitsForASilentS3ForEver` in `internal/tools/backup`.
- **Cost.** None beyond that fix's.
