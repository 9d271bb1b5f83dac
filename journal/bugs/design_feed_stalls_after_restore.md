# Once a chain that has split is lost and restored, a new feed reader gets nothing of the OTHER chain, which never failed, and no error

Scripts: `design_feed_stalls_after_restore`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `design`.
- **How it showed.** Promise (docs/use/feed.md): from a cursor there is no gap, or else an error. client.Follow "goes on through
  splits and merges". docs/run/backup.md, restoring a lost chain, step 7: readers "must start afresh". Steps: a chain takes 5,000
  writes and splits. Bob, in the new chain, gets five coins. A backup is taken, and the old chain loses its disks and is restored.
  `picket feed --once` starts afresh. Expected: it shows Bob's five writes, and ends. Comes: it shows none of them, says nothing,
  and never ends. It waits for the restored chain to reach a number of its former log. --control: the cluster is made with two
  chains.
- **Cause.** `hasPassed` (client/feed.go) compares entry numbers without their views, and a restored log starts at 1.
- **Fix.** A page that is held no longer waits for a number. It waits until the source's feed has no unread release up to the
  move's epoch, and a restored log has none ([the design](../feed-order.md)).
- **Test.** `TestFollowAgainstAModel` in `client`. Without the fix, 8 of its 100 seeds stalled in one run.
- **Cost.** A few more requests for each page that is held.
- **Left.** It needs this release's client and nodes. With either of `07516e4a` a reader behaves as before.
