# The one good copy of a value was not used, since its node had been away too long

Scripts: `disk_good_copy_too_old`. **Partly fixed.** The rest is a [limit](../../docs/promises.md#limits).

- **Found by** independent testing of `283f004`, in its part on disk.
- **How it showed.** A save that was bad on four members stayed unreadable beside a good copy on the fifth.
- **Cause.** A CRC does not say which version a value is, so the asker needed its own log back to the peer's position.
- **Fix.** From format 7 on, a reference has 32 bits of xxHash, and a value that matches is taken from a peer at any position. For older values, and for keys in holes, the feed now serves where the log does not reach. It grows to as much as 16 GiB while a chain is short or damaged.
  **What is left.** Those, once the feed does not reach either. Nothing then says whether the key has changed since: the history in which it has and the one in which it has not differ only in the lost bytes.
  Say that the away node has `save = A`. In one history the others never changed it. In the other they set it to B, of the same length, and the log and the feed have since moved on. Spoil that block, and every disk is the same in both. To take A would lose an acknowledged write in the second.
  A hash of each small value in the `.keys` files would part them only where the block held the whole value. Most writes are deltas, and a record holds references that differ from node to node.
  The away node's copy is not overwritten, so an operator can still read it.
- **Test.** `TestAPeerThatIsFarBehindSuppliesAValueThatHasNotChanged` and `TestTheFeedBringsAPeersKeysUpToDate` in `internal/store`. `test/known/disk_good_copy_too_old.py` shows what is left.
- **Cost.** Format 7. Damage or another version passes with a chance of one in 2³², where a CRC is certain to catch a few bits.
