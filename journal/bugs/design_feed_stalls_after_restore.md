# Once a chain that has split is lost and restored, a new feed reader gets nothing of the OTHER chain, which never failed, and no error

Scripts: `design_feed_stalls_after_restore`. **Open.**

- **Found by** independent testing of `07516e4a`, in its part `design`.
- **How it showed.** Promise (docs/feed.md): from a cursor there is no gap, or else an error. client.Follow "goes on through
  splits and merges". docs/backup.md, restoring a lost chain, step 7: readers "must start afresh". Steps: a chain takes 5,000
  writes and splits. Bob, in the new chain, gets five coins. A backup is taken, and the old chain loses its disks and is restored.
  `picket feed --once` starts afresh. Expected: it shows Bob's five writes, and ends. Comes: it shows none of them, says nothing,
  and never ends. It waits for the restored chain to reach a number of its former log. --control: the cluster is made with two
  chains.
- **Cause.** By reading: `hasPassed` (client/feed.go) compares entry numbers without their views, and a restored log starts at 1.
- **Fix.** None has been tried yet.
- **Test.** `test/known/design_feed_stalls_after_restore.py`, which is expected to fail.
