# A count of keys that every replica has lost stops its chain from creating keys

Script: `disk_lost_count_stops_new_keys`. **Open.**

- **Found by** the developer who let [large tables cost only their own keys](known_holes_overlap.md), on real processes.
- **How it showed.** All five members lost the same recent table. Its one key was lost, as it must be. But every write that would create or delete any key of the chain then got `TRYAGAIN`, until a restore. No answer was wrong.
- **Cause.** Such a write adds to the chain's count of keys, for `DBSIZE`, and the table had the only copies of that.
- **Tried.** Nothing. The count cannot be made again while keys lie in holes, since nothing says whether they exist. A fix has to store that the count is unknown, which is a new format, and have `DBSIZE` refuse.
- **Test.** `test/known/disk_lost_count_stops_new_keys.py`.
