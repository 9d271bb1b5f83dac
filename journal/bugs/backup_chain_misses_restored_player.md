# `restore --chain` lists a transfer as new, though a player's restore has listed it

Script: `backup_chain_misses_restored_player`. **Fixed in part.**

- **Found by** independent testing of the fixes to `restore --tag`; `96b4ed3` has it too.
- **How it showed.** A player was restored, and the listed trade put right. Either chain was lost, and restored from a backup older than the trade. Put right again as listed, 2000 coins were 2300 or 1700.
- **Cause.** The survey of the other chains passed over their restores of tags.
- **Fix.** Such a line says `LOOK AGAIN` if the other player has been restored since.
- **Left.** If the restored player's own chain is lost, so is the only record of that restore. The backup and the other chains are then the same whether or not it ran, but for the operator's own TXN,
  which names no transfer. The script shows this case. A running archive has the trade and the restore, and lists neither.
- **Test.** `TestALostChainsListTellsOfRestoredPlayers` in `internal/backup`.
- **Cost.** A look at each surveyed entry.
