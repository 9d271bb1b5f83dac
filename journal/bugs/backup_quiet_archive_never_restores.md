# A restore from slow storage never ended

Scripts: `backup_quiet_archive_never_restores`, `backup_resume_never_catches_up`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on backup.
- **How it showed.** It started the chain over and over, and left it sealed.
- **Cause.** The command dialled the head and then read the files. A node hangs up after 5 s of silence, and each new attempt read from the start again.
- **Fix.** Each chunk has attempts of its own, on a link that is dialled again when it has been idle or has failed. The files are read again only if the storage fails.
- **Test.** `TestARestoreOutlastsItsConnections` in `internal/tools/backup`.
- **Cost.** None.
