# Replacing the CA killed or silenced the archive

Scripts: `security_archive_dies_of_reload`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on security.
- **How it showed.** SIGHUP ended it without a word. Without the signal it stored no cut again, and said nothing for minutes.
- **Cause.** Only nodes and managers caught SIGHUP. A missed cut was reported only after every chain had been tried 40 times.
- **Fix.** Backup, archive, restore and verify reload `--certs` on SIGHUP. A missed cut is reported before the chains are tried one by one.
- **Test.** `TestAnArchiveReloadsItsCredentials` in `internal/tools/backup`.
- **Cost.** Closing the terminal no longer ends these commands.
