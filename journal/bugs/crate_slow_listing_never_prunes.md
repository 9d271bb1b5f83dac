# An archive never pruned once listing `recent/` took longer than pruning may

Scripts: `crate_slow_listing_never_prunes`. **Fixed.**

- **Found by** a new tester of the archive's fixes (`bed274d7`).
- **How it showed.** With `--every=1s`, and a mock of S3 that took 2.5 s to list `recent/`, no round was deleted in 16 cuts, and nothing said so. With the default `--every`, the listing would have to take 30 s. No data is lost.
- **Cause.** `forget` listed the whole folder before its first deletion, under the deadline of `prune`, and dropped the error. The folder then only grows, so a listing that is slow because of its size never recovers.
- **Runs.** Broken in 2 of 2. The control held. `07516e4a` held, so **that fix caused it**.
- **Fix.** The archive lists the rounds once, as it starts, and then keeps the numbers of those that it has not deleted.
- **Test.** `TestPruningNeedsNoListing` in `internal/tools/backup`.
- **Cost.** Eight bytes of memory for each round that is left.
