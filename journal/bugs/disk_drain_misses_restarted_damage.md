# After a restart, a drain and status did not know of a value that was still wanted

Scripts: `disk_drain_misses_restarted_damage`, `disk_drain_forgets_damage_at_restart`. **Fixed.**

- **Found by** independent testing of `96b4ed3`, against the fix for [disk_drain_calls_last_copy_empty](disk_drain_calls_last_copy_empty.md).
- **How it showed.** The members that lacked a save were restarted. Status had no problem, and `picket node drain` called the node with the only good copy empty.
- **Cause.** A restarted store knows only that it lacks some value, until its scrub has found which. It reported only what it had found.
- **Fix.** Until then it reports all its chains that have data. The metric and the feed's growth go by the same list.
- **Test.** `TestAStoreReportsAWantedValueBeforeItHasFoundItAgain` in `internal/store`.
- **Cost.** After such a restart, or one with a blob file missing, status names sound chains too, the alert stands, and drains wait until that node's scrub ends: about nine hours for each terabyte.
