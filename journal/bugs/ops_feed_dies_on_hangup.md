# SIGHUP ended `picket feed`

No script. **Fixed.**

- **Found by** reading the code.
- **How it showed.** The steps for replacing the CA send it to every process. Without it, the command could not reach nodes that had the new certificates.
- **Cause.** It read `--tls-ca` once, and did not catch the signal.
- **Fix.** It dials again with the new file, and goes on from its cursors. If that fails, it says so and keeps the old one.
- **Test.** `TestTheFeedReloadsItsAuthority` in `internal/backup`.
- **Cost.** None.
