# One client's failed SCAN stops the follower of a Redis with an evicting policy

Scripts: `ferry_failed_scan_stops_follow`. **Fixed.**

- **Found by** a new tester of the fix that asks every holder of a key (`93cff49b`).
- **Promise.** import.md, The same source: it goes on while the master is the same process, and has evicted nothing.
- **How it showed.** A Redis with `volatile-lru` had been reset before the import began. Under a writer, a client sent one `SCAN undefined`. The import said that the source may be another, and exited with 1. Picket lost nothing. On Redis 6.2 it takes no reset (1 of 1).
- **Cause.** `evictionsIn` puts the count of failed `SCAN`s in `Since`, and `noneSince` takes any change of that for a reset, even a rise while `cmdstat_config|resetstat` is the same.
- **Runs.** Broken in 2 of 2. The control held. It held on `93cff49b^` and on `07516e4a`, so **that fix caused it**.
- **Fix.** The seal is a number of its own, and only its fall shows a reset. So does a fall in the count of all commands, in case another follower has put a greater seal since.
- **Test.** `TestOnlyACountThatFallsShowsAReset` in `internal/tools/importer`.
- **Cost.** `source.json` is written at each verdict, also while the source is idle. Before Redis 7, a reset is missed if both counts have outgrown their old values by the next look.
