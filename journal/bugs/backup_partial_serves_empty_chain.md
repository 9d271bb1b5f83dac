# A UUIDv7 applied twice after a partial restore

Scripts: `backup_partial_serves_empty_chain`. **Partly fixed.**

- **Found by** independent testing of `283f004`, in its part on backup.
- **How it showed.** The repeat of a purchase at the missing chain took a second unit from a chain that was whole.
- **Cause.** The missing chain was opened as an empty one, with no horizon.
- **Fix.** It now refuses every earlier UUIDv7, as a lost chain does. It still serves as empty, and other IDs can apply again: that is what the operator asks for with `--partial`, and nothing holds those IDs. To keep it sealed would need a way to fill or open it later, which there is not.
- **Test.** `TestPartialBackup` in `internal/backup`. The script in `test/known` shows what is left.
- **Cost.** None.
