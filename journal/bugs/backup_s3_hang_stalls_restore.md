# One read that S3 never answered stalled a restore for good, with its chains sealed

Scripts: `backup_s3_hang_stalls_restore`. **Fixed.**

- **Found by** reading the fix of [the same in an archive](backup_s3_hang_stops_recent.md).
- **How it showed.** The command neither ended nor said anything. `--check` and `backup` had the same fault.
- **Cause.** S3's client has no deadline, and only an archive gave it one.
- **Fix.** Every command breaks a connection that has carried nothing for a minute, or five if it writes snapshots. An unanswered request is sent again, and so is a file that a chain is being filled from. Any other file that stalls halfway fails the command, which can be run again.
- **Test.** `TestNoCommandWaitsForASilentS3ForEver` in `internal/tools/backup`.
- **Cost.** A server that is always silent for longer than that can no longer be used. A folder on a hung disk still stalls a command.
