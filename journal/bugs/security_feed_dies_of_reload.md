# SIGHUP ended `picket feed`

Script: `security_feed_dies_of_reload`. **Fixed.**

- **Found by** reading the code, and by independent testing of `24e875b`.
- **How it showed.** The steps for replacing the CA send it to every process. Without it, the command could not reach nodes that had the new certificates.
- **Cause.** It read `--tls-ca` once, and did not catch the signal.
- **Fix.** It dials again with the new file, and goes on from its cursors. If that fails, it says so and keeps the old one.
  The script also has a reader that is never told to reload, against the documented steps. That one takes the new certificates for an outage, and waits.
- **Test.** `TestTheFeedReloadsItsAuthority` in `internal/tools/backup`.
- **Cost.** None.
