# An archive's wrong clock made an export leave out live keys

Scripts: `tools_export_trusts_backup_clock`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on the operator's tools.
- **How it showed.** With the archive's machine 50 minutes ahead, an export had none of 20 rentals, and exited with 0.
- **Cause.** An export leaves out what had expired at the cut's time, and that came from the command's clock alone.
- **Fix.** Each head tells its agreed time as it ends its hold. Unless one of them is within a second of the command's, the cut records how far their median is from it, and [only an export goes by that](vault_to_has_later_writes.md). The command's is otherwise kept, since only it is surely after every head's instant.
- **Test.** `TestACutHasTheClustersTimeIfTheCommandsIsWrong` in `internal/tools/backup` covers the choice, and the script the whole path.
- **Cost.** None. Cuts that are stored already, cuts of older nodes, and a partial backup with no cut still have the command's time.
