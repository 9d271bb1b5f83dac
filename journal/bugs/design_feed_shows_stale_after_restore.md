# A restored chain's feed set other chains' wallets back

Scripts: `design_feed_shows_stale_after_restore`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its review of the design.
- **How it showed.** The feed said 1000, 100, 1000 of a wallet that had moved to another chain, while `GET` gave 100.
- **Cause.** `restore --chain` replayed all of the chain's files, with the rows of slots that it had since given away, and the feed shows what a restore applies.
- **Fix.** In a cluster that has moved slots, a lost chain gets only its own slots' rows, and its count of keys is worked out anew. Its rows of no slot are filled in as they were. The first plan was to use `gather` for every restore. But that posts the outbox anew, leaves the chain's other rows behind and takes no removal of a blind spot, which is needless risk where the chain's own files have all its slots. One case keeps the old way: a chain that was lost while slots were moving to it, since the move may yet end with the rows that it had copied. That needs `--partial`.
- **Test.** `TestARestoredChainsFeedHasJustItsOwnKeys` in `internal/tools/backup`.
- **Cost.** Two entries for each chunk, where there was one; not timed. A restore of a lost chain that `07516e4a` left unfinished starts over by itself, if it now gets other chunks. That release's command does not know the new name of a restore, so restore all lost chains with the same release.
