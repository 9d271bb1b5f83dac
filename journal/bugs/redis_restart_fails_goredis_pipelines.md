# A planned restart failed go-redis's pipelines of reads

Script: `redis_restart_fails_goredis_pipelines`. **Fixed.**

- **Found by** independent testing of `24e875b`.
- **How it showed.** A quiet client reached a node that had just started, and got an error that it does not retry.
- **Cause.** A node with no map refuses at once, before it has parsed the rest of the pipeline. A write might be there, so the [fix against repeats](redis_goredis_pipeline_repeats.md) took the retry away.
- **Fix.** Such a client's request waits for the map, for as long as it would for a view.
- **Cost.** If no map comes, its TRYAGAIN takes 1.3 s.
- **Since then.** Every stock client's request waits so, and a busy connection's only once.
- **Test.** `TestAStockClientWaitsForARestartedNodesMap` and `TestABusyConnectionWaitsForTheMapOnlyOnce` in `internal/server`.
