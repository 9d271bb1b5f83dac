# Damage to another chain's file stopped a player's restore from another cluster's backup

Scripts: `elder_tag_restore_needs_every_chains_files`. **Fixed.**

- **Found by** a new tester of the fix for [the earlier bug](rolling_old_backup_loses_players.md), which had caused it. No release
  had it.
- **How it showed.** One bad bit did it.
- **Cause.** The search for an unlisted move was a whole check.
- **Fix.** It passes over damage, and is left out for backups that list their layout, or are from before format 9.
- **Test.** `TestAPlayerComesFromAnotherClustersDamagedBackup` in `test`.
- **Cost.** None.
