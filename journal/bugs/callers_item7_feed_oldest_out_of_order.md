# `picket feed`, from its default start, gives a key's changes out of order, and exits with 0

Scripts: `callers_item7_feed_oldest_out_of_order`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `callers`.
- **How it showed.** Promise (picket feed --help): "each chain's and each key's lines come in order". The Go client's Follow and
  docs/use/feed.md say the same. Steps: a wallet counts up. Its chain splits, and the wallet goes to the new chain, on other nodes.
  That chain takes saves until --feed-size has dropped the move from its feed, and the wallet goes on counting. Then `picket feed
  --once` runs. Expected: the wallet's values only rise, or an error. Comes: older values after newer ones. --control writes no
  saves, so the move stays in the feed.
- **Cause.** Only the entry of the hand-over holds a reader back, and it has aged out of the new chain's feed.
- **Fix.** `Follow` holds a chain's first page until no other chain has an unread release of an earlier epoch. It finds those with
  the new option `NEXTMOVE`. [The design](../feed-order.md) has the options that were weighed.
- **Test.** `TestFollowAgainstAModel` in `client`. Without `NEXTMOVE`, 43 of its 100 seeds failed in one run.
- **Cost.** A reader from `OLDEST` may read a feed twice, up to that chain's last move. A chain whose feed has lost its start, and
  that has had a move, gives such a reader nothing while another chain is down.
- **Left.** It needs this release's client and nodes. With either of `07516e4a` a reader behaves as before.
