# As a starting node got its map, a pipeline's last writes passed its first

Scripts: `redis_starting_node_reorders_pipeline`, `redis_restart_reorders_pipeline` and `redis_write_passes_doubted_ttl`. **Fixed.**

- **Found by** independent testing of `4ee9624`.
- **How it showed.** Of 41 writes of one key, 30 got TRYAGAIN and the rest were applied. After the client's retries the key had the 30th value.
- **Cause.** Only a TRYAGAIN that ended a call in a lane was remembered for the rest of its pipeline. These were not either, as tests then showed: a `MOVED`, whether a hint or for a direct
  connection; a `TTL` that the clocks leave in doubt; and a write that was refused only for being behind a read.
- **Fix.** All go the same way now. A TTL that is refused at the head fences its lane there. A write that is put off for clocks, damage or a pending transfer was remembered already.

  The limits of [the older fix](redis_outage_reorders_pipeline.md) hold here too. A read that is refused because a broken link has left a write behind it in doubt
  takes with it only the writes that have arrived. A second more was tried there, and brought back [this](redis_refusals_spread.md). So [they get INDOUBT](redis_broken_link_reorders_pipeline.md).
- **Test.** `refusal_test.go` in `internal/server`.
- **Cost.** After 512 bytes or more, a connection's writes on one slot may get TRYAGAIN or MOVED for a second longer, or until the first is sent again.
