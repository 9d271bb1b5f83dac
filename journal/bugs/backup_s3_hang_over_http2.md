# Over HTTP/2, one request that S3 never answered still stopped an archive's recent changes

Scripts: `backup_s3_hang_over_http2`. **Fixed.**

- **Found by** independent testing of `74c8987`.
- **How it showed.** As [before](backup_s3_hang_stops_recent.md), at an `https://` endpoint that offers HTTP/2.
- **Cause.** Silence is timed on the connection. All requests shared one, and the cuts kept it busy.
- **Fix.** The commands speak only HTTP/1.1 to S3.
- **Test.** `TestNoRequestsToS3ShareAConnection` in `internal/tools/backup`.
- **Cost.** A connection for each request that is under way.
