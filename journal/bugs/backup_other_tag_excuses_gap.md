# Another player's restore let `restore --tag` go on with a gap in its list

No script. **Fixed.**

- **Found by** independent testing of `283f004`, as a lead.
- **How it showed.** The player was restored though the transfers since the cut could not all be listed, and `--partial` was not given.
- **Cause.** A sealed chain's feed cannot be read, so the check was left for later whenever the status said "restoring", for any tag and however stale.
- **Fix.** The command asks the chain, and leaves the check only if the seal is its own tag's. Another's is given five seconds to end, and is then a refusal.
- **Test.** `TestAnotherPlayersRestoreExcusesNoGapInTheList` in `internal/tools/backup`.
- **Cost.** The second of two large players of one chain may have to be run again.
