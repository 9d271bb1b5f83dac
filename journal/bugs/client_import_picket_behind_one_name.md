# An import from a Picket behind a load balancer never ended

Scripts: `client_import_picket_behind_one_name`. **Fixed.**

- **Found by** independent testing of `74c8987`. No release had it.
- **How it showed.** Every run said that a server of the source had restarted.
- **Cause.** Since [an earlier fix](client_import_picket_head_returns.md), a Picket is read through `--from` alone, which had to lead to the same process each time, as a Redis's address must.
- **Fix.** A Picket's cursors are good on any node, so it is known by its cluster, which a cursor of its feed tells. One that refuses its feed is still known by its process.
- **Test.** `TestAPicketIsReadThroughALoadBalancer` in `internal/tools/importer`.
- **Cost.** One more request at each end of a run, and one for each page after a connection has moved.
