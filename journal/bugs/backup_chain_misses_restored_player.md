# `restore --chain` lists a transfer as new, though a player's restore has listed it

**Fixed.**

- **Found by** independent testing of the fixes to `restore --tag`; `96b4ed3` has it too.
- **How it showed.** A player was restored, and the listed trade put right. Either chain was lost, and restored from a backup older than the trade. Put right again as listed, 2000 coins were 2300 or 1700.
- **Cause.** The survey of the other chains passed over their restores of tags.
- **Fix.** Such a line says `LOOK AGAIN` if the other player has been restored since.
  That left the case in which the restored player's own chain is lost, and with it the only record of the restore: the backup and the other chains were the same whether or not it had run.
  No pattern in what was there could tell. So a tag's restore now reports each transfer that it lists to the chain of the other half, by home and serial, before it changes anything. The survey reads those reports.
  They are in the log alone, since the survey reads only entries, and a report always comes later than the backup that lacks its transfer.
- **Weighed.** A record with the managers would need a bound, and a format of its own. One in the backup's folder would need write access, and miss a restore from another backup.
- **Left.** After a run that reports and then fails, the line says `LOOK AGAIN` though nothing was undone. A command or a head of format 8 leaves no report.
- **Test.** `TestALostChainsListTellsOfRestoredPlayers` and `TestALostChainsListTellsOfItsOwnRestoredPlayers` in `internal/tools/backup`.
- **Cost.** A look at each surveyed entry. A tag's restore logs an entry in each chain that the player has traded with, which must take writes unless `--partial` is given.
