# A restored chain's rows came before their older changes in the feed

Scripts: `vault_feed_of_restored_heir_comes_first`. **Fixed.**

- **Found by** a new tester of the fix for [the unreadable feed](design_feed_unreadable_after_restore.md).
- **How it showed.** A wallet counted to 300, moved in a split, and fell to 100. Once the new chain was lost and restored, `picket feed --once` gave 100, 1, 2 ... 300, and exited with 0.
- **Cause.** That fix made the feed readable, but without the hand-over that holds a reader until it has read the source up to the split.
- **Fix.** If the chain's last move brought all its slots, the restore begins with a note of that hand-over, which the feed treats as the move's own step. Otherwise the tenure no longer names the source, and a chain that a split made refuses `OLDEST` and `FIRST` with `BADCURSOR`. `NEWEST` works. To wait for every other chain was weighed, but two restored chains would then wait for each other.
- **Test.** `TestARestoredHeirsFeedWaitsForItsSource` and `TestARestoredHeirThatForgotItsSourceRefusesReadersFromTheStart` in `internal/tools/backup`.
- **Cost.** That refusal, and one more entry in a restore. A node of `07516e4a` ignores the note.
- **The rest.** That left a chain that is gathered from others' files, one of `picket init` that had gained slots in a merge, and a source that is restored too. `Follow` now [orders those by epochs](../feed-order.md). The tests are `TestARestoredChainsFeedFollowsNoOlderChangeOfAChainThatItHadMerged` in `internal/tools/backup`, and `TestFollowAgainstAModel` in `client`. A chain that `07516e4a` gathered has no record of its epoch until its next move is settled.
