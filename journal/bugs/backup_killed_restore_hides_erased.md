# A restore that was killed at its end never named the erased players that it had brought back

Scripts: `backup_killed_restore_hides_erased`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on backup.
- **How it showed.** A second run was refused as finished, and `--check` listed nobody.
- **Cause.** The list was made after the last chain had opened.
- **Fix.** It is made and printed before any chain is sealed, and by `--check --to`. The restore of a lost chain likewise prints its transfers first.
- **Test.** `TestErasedPlayersAreListedBeforeTheyAreBack` in `internal/tools/backup`.
- **Cost.** The later cuts are read before the restore, and not after it.
