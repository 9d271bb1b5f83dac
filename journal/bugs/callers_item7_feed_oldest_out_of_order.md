# `picket feed`, from its default start, gives a key's changes out of order, and exits with 0

Scripts: `callers_item7_feed_oldest_out_of_order`. **Open.**

- **Found by** independent testing of `07516e4a`, in its part `callers`.
- **How it showed.** Promise (picket feed --help): "each chain's and each key's lines come in order". The Go client's Follow and
  docs/feed.md say the same. Steps: a wallet counts up. Its chain splits, and the wallet goes to the new chain, on other nodes.
  That chain takes saves until --feed-size has dropped the move from its feed, and the wallet goes on counting. Then `picket feed
  --once` runs. Expected: the wallet's values only rise, or an error. Comes: older values after newer ones. --control writes no
  saves, so the move stays in the feed.
- **Cause.** By reading: Only the entry of the hand-over holds a reader back, and it has aged out of the new chain's feed.
- **Fix.** None has been tried yet.
- **Test.** `test/known/callers_item7_feed_oldest_out_of_order.py`, which is expected to fail.
