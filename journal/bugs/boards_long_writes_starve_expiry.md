# While two clients rebuild a leaderboard, the chain all but stops expiring keys, and reads show them long after their deadlines

Scripts: `boards_long_writes_starve_expiry`. **Open.**

- **Found by** independent testing of `07516e4a`, in its part `boards`.
- **How it showed.** Promise (docs/expiry.md): on a healthy chain a read shows an expired key "for at most 125 ms and one commit".
  Even in a mass expiry "a node deletes 10,000 to 40,000 keys a second, and one more for each deadline that clients set". Steps:
  one chain of three. 20,000 keys run out evenly over 20 s, a tenth of that rate. Meanwhile two clients each repeat ZUNIONSTORE of
  a board of 80,000 members. No fault is made, and no request fails. Expected: each key goes at its deadline, or at worst one long
  write later. What comes: one batch of at most 128 keys goes for every two long writes, so the backlog grows for as long as they
  go on. --control rebuilds no board.
- **Cause.** By reading: `doDuties` (internal/chain/duty.go) runs only between two long writes, and `expiry.Execute`
  (internal/duty/expiry.go) needs two calls for a batch: one starts the fetch, and the next deletes at most 128 keys.
- **Fix.** None has been tried yet.
- **Test.** `test/known/boards_long_writes_starve_expiry.py`, which is expected to fail.
