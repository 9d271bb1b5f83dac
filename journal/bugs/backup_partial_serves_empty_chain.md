# A request ID applied twice after a partial restore

Scripts: `backup_partial_serves_empty_chain`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on backup.
- **How it showed.** The repeat of a purchase at the missing chain took a second unit from a chain that was whole.
- **Cause.** The missing chain was opened as an empty one, with no horizon.
- **Fix.** It stays sealed, until the operator names it with `--empty`, in that run or a later one. It then refuses every earlier UUIDv7, as a lost chain does.
- **Test.** `TestPartialBackup` in `internal/tools/backup`.
- **Cost.** `--partial` alone no longer makes those chains serve. While one is sealed, there are no cuts.
