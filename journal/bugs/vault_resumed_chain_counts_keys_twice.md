# A lost chain's restore counted keys twice across the first split

Scripts: `vault_resumed_chain_counts_keys_twice`. **Fixed.**

- **Found by** a new tester of the fix that [fills a chain with its own slots](design_feed_shows_stale_after_restore.md).
- **How it showed.** A restore was interrupted, another chain split, and the restore was run again. `DBSIZE` was about 1,700 for 1,000 keys.
- **Cause.** A cluster that has moved slots gets other chunks, but the seal had one name for both kinds. So the count of one series was applied to the other.
- **Fix.** One condition decides both the chunks and the name, so the second run starts over.
- **Test.** `TestTheFirstSplitChangesALostChainsSealWithItsChunks` in `internal/tools/backup` covers the name, and the script the whole path.
- **Cost.** Such a restore sends its rows again.
