# A follower stalled on `MOVED`

Scripts: `movein_follow_trips_over_moved`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on moving in and out.
- **How it showed.** With ten nodes, most lines were `waiting for Picket: MOVED`.
- **Cause.** It read on the connection that had asked for `CLUSTER SLOTS`, and so got hints.
- **Fix.** Another connection asks for the map.
- **Test.** `TestAFollowerReadsChainsThatItsNodeLacks` in `internal/tools/importer`.
- **Cost.** One short connection.
