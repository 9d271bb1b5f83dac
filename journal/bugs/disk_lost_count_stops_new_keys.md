# A count of keys that every replica has lost stops its chain from creating keys

Script: `disk_lost_count_stops_new_keys`. **Fixed.**

- **Found by** the developer who let [large tables cost only their own keys](known_holes_overlap.md), on real processes.
- **How it showed.** All five members lost the same recent table. Its one key was lost, as it must be. But every write that would create or delete any key of the chain then got `TRYAGAIN`, until a restore. No answer was wrong.
- **Cause.** Such a write adds to the chain's count of keys, for `DBSIZE`, and the table had the only copies of that.
- **Fix.** From format 9 on, writes count under a second key while the first is lost ([why not "unknown"](../lineage.md#three-smaller-faults-of-damage)). Only `DBSIZE` is refused, until a good copy turns up.
  **What is left.** A hole that takes both keys still stops those writes. That takes the loss of the table's list of keys too, or the same loss twice.
- **Test.** `TestALostCountOfKeysStopsNoWrite` in `test`, and `TestKeysAreCountedElsewhereWhileTheCountIsLost` in `internal/command`.
- **Cost.** A look at the chain's holes for each write that makes or removes a key.
