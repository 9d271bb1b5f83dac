# While two clients rebuild a leaderboard, the chain all but stops expiring keys, and reads show them long after their deadlines

Scripts: `boards_long_writes_starve_expiry`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `boards`.
- **How it showed.** Promise (docs/use/expiry.md): on a healthy chain a read shows an expired key "for at most 125 ms and one commit".
  Even in a mass expiry "a node deletes 10,000 to 40,000 keys a second, and one more for each deadline that clients set". Steps:
  one chain of three. 20,000 keys run out evenly over 20 s, a tenth of that rate. Meanwhile two clients each repeat ZUNIONSTORE of
  a board of 80,000 members. No fault is made, and no request fails. Expected: each key goes at its deadline, or at worst one long
  write later. What comes: one batch of at most 128 keys goes for every two long writes, so the backlog grows for as long as they
  go on. --control rebuilds no board.
- **Cause.** By reading: `doDuties` (internal/protocol/chain/duty.go) runs only between two long writes, and `expiry.Execute`
  (internal/protocol/duty/expiry.go) needs two calls for a batch: one starts the fetch, and the next deletes at most 128 keys.
- **Fix.** After a long write of over 25 ms, the head holds further writes while a duty is behind (`dutiesCatchUp`). It holds them no longer than
  that write took, and at most a quarter of a request's patience. That is time for some thousands of keys, so a chain on which more than
  that run out during each long write still falls behind.
- **Test.** `TestExpiryCatchesUpBetweenTwoLongWrites`, in internal/protocol/chain.
- **Cost.** While keys are due, the writes behind a long one wait up to 325 ms more in one region.
