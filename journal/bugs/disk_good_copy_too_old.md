# The one good copy of a value was not used, since its node had been away too long

Scripts: `disk_good_copy_too_old`. **Partly fixed.** The rest is a [limit](../../docs/use/promises.md#limits).

- **Found by** independent testing of `283f004`, in its part on disk.
- **How it showed.** A save that was bad on four members stayed unreadable beside a good copy on the fifth.
- **Cause.** A CRC does not say which version a value is, so the asker needed its own log back to the peer's position.
- **Fix.** From format 7 on, a reference has 32 bits of xxHash, and a value that matches is taken from a peer at any position. For older values, and for keys in holes, the feed now serves where the log does not reach. It grows to as much as 16 GiB while a chain is short or damaged.
  A table's list now also has a 64-bit sum of each key whose newest row is a whole record. A cut looks for each lost key's newest row in the lists, newest table first,
  and saves its sum in `state.sums` with the chain's position. That is a fact about one position, so no later write makes it untrue. A peer's copy with that sum is taken as of that position,
  and brought up to date as any other. There is no sum if a newer table has a delta, a deletion or no exact list, or if the key was in a hole already.
  Each key's last-written position, which a review proposed, would cover deltas too. It was not built: a write-back folds thousands of entries into one batch,
  and a compaction keeps nothing of a row but its bytes, so the position would have to be in every record.
  **What is left,** once the feed does not reach the peer: a key whose newest row is a delta, until a compaction folds it in; a key of over 32 KiB; the record of a key with large values; request IDs;
  and a table that is lost whole. The feed must also reach back to the cut. Nothing else says whether such a key has changed: the two histories differ only in the lost bytes.
  The away node's copy is not overwritten, so an operator can still read it.
- **Test.** `TestASumLetsAPeerThatIsFarBehindSupplyOnlyTheRightVersion`, `TestNoStaleKeyIsTakenFromPeersThatAreFarBehind`, `TestAPeerThatIsFarBehindSuppliesAValueThatHasNotChanged` and `TestTheFeedBringsAPeersKeysUpToDate` in `internal/store`. `test/known/disk_good_copy_too_old.py` held once there were sums, with its string. It now shows what is left, with a hash.
- **Cost.** Format 7. Damage or another version passes with a chance of one in 2³², where a CRC is certain to catch a few bits.
  Each new table of records is read once more, and its list takes 8 bytes more a key. That has not been timed. The sums need no format: `07516e4a` takes them for a key above all others.
