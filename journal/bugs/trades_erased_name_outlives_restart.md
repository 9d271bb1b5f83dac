# An erased player's name, and a member of one of their sets, are still on every node's disk after a purge AND a restart

Scripts: `trades_erased_name_outlives_restart`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `trades`.
- **How it showed.** Promise (docs/run/erasing.md, What stays): only "a few keys' names in Pebble's manifest and its mirror" stay,
  "until the node next starts". Steps: a player with a large set is written, and reaches the tables at a planned restart. The
  player is erased, `picket purge` succeeds, and every node is restarted. All files but the feed's are searched. Expected:
  nothing. Comes: the manifest before the present one, which is kept, has both. In the control the nodes start twice more.
- **Cause.** Pebble keeps the manifest before the present one (`NumPrevManifest`), and nothing in
  internal/store/engine removes it. A large collection's rows have the member in their engine key.
- **Fix.** A store that has been purged begins a new manifest at each start, and removes the earlier ones with their mirrors.
  My first try only removed them, and failed its test: Pebble keeps using the old manifest until its first flush.
  After a purge by `07516e4a`, purge once more.
- **Test.** `TestAStartAfterAPurgeKeepsItsMarkAndNoOldManifest` in `internal/store`.
- **Cost.** One flush at such a start. Not timed.
