# On Redis 6, the import's own seal stops it when a master gets its role back

Scripts: `ferry_own_seal_stops_failback`. **Fixed.**

- **Found by** a new tester of the fix that asks every holder of a key (`93cff49b`).
- **Promise.** import.md, The same source: it follows a replica that was promoted with all that it had seen, and has evicted nothing.
- **How it showed.** Two servers of Redis 6.2.6 with `volatile-lru` failed over and back, under a writer. Neither evicted or was reset. The import said that the source may be another, and exited with 1. Picket lost nothing.
- **Cause.** Before Redis 7, `evictionsIn` always puts the seal in `Since`. `history.continues` measures another process against the empty `Since`, so the seal from its first time as a master passes for a reset.
- **Runs.** Broken in 2 of 2. The control held. It held on `93cff49b^` and on `07516e4a`, so **that fix caused it**. The script needs Redis 6.2 as `REDIS_6_SERVER`, such as conda-forge's `redis-server=6`.
- **Fix.** As for [a failed `SCAN`](ferry_failed_scan_stops_follow.md): a seal that has not fallen shows no reset.
- **Test.** `TestOnlyACountThatFallsShowsAReset` in `internal/tools/importer`, which needs no Redis 6.
- **Cost.** None. Before Redis 7, an heir's reset from before the import saw it leaves no trace, as it did before.
