# Watched keys lie outside the budget

Scripts: `strain_watch_then_wait_uses_up_memory`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `strain`.
- **How it showed.** Promise (docs/use/commands.md, Connections; docs/run/deploy.md): 680 MiB for all requests and replies, a client that
  holds memory and does nothing is closed after 30 s, and a node takes its --cache and at most about 1 GB more. Steps: each of 500
  clients sends a WATCH of 3,500 long keys, which is within the limits, and then waits in XREAD BLOCK 0. Expected: the node, with
  a cache of 64 MiB, stays under 1.1 GB (the script allows 1.5), by making clients wait, closing or refusing them. What comes:
  each waiter keeps its 4 MiB of watched keys outside every budget, for good. The node passes 1.5 GB; 10,000 would take 40. --idle
  leaves the XREAD out. Watchers are then closed, but only about ten a second, and those in line keep their keys unclaimed too.
  --control sends UNWATCH before the XREAD.
- **Cause.** By reading: `RequestReader.Rest` (resp/request.go) ends the claims, though the session keeps its watches. And
  `claimMemory` gives up the request's claim before it has the transaction's.
- **Fix.** A request's claim lasts until the transaction's has been granted, and a client that blocks with many watched keys keeps
  its claims.
- **Test.** `TestWatchedKeysStayClaimedWhileTheirClientBlocks` and
  `TestWatchedKeysStayClaimedWhileTheyWaitForATransactionsMemory`.
- **Cost.** Such a client is closed while the node is short of memory, as an idle one is: about 20 of the script's 500 stay.
  Watches of under 16 KiB are never affected.
