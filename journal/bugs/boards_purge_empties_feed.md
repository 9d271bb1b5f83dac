# A second `picket purge` empties the change feed of every node, so readers fall off and the archive ends for good

Scripts: `boards_purge_empties_feed`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `boards`.
- **How it showed.** Promise (docs/use/feed.md): "An entry is served for the whole retention, unless --feed-size ends it sooner";
  beyond that size "the oldest entries go early", and the size is to be chosen by what the chains write. docs/run/erasing.md: a purge
  runs "while it serves", and leaves the feed alone. Steps: three nodes with --feed-size=64MiB hold 150 MB of saves, which are no
  longer in the feed. A player saves 2 KB twenty times a second, so the feed has a few MB. Erase a player and purge; erase another
  and purge again. A reader of the feed pauses during the second purge, and so does the archive. Expected: both go on. What comes:
  FELLOFF for a cursor that is seconds old, and the archive exits with 1. --control leaves the second purge out.
- **Cause.** the first purge moves the live values into the files that also take new saves, so the feed links to all
  of those. The second purge removes them from the store. `files.measure` (internal/store/feed/values.go) then counts them whole,
  and `files.trim` drops every pair that links to them, the newest too. By the code, one purge can be enough on a large node,
  whose blob files reach 1 GiB, the default size of the feed. That was not run.
- **Fix.** If the feed is over its limit, and its entries need less than seven eighths of that, it thins the most wasteful file
  instead of dropping entries. Each link becomes a sparse file with only that pair's values, at the same offsets. So the format
  stays, and `07516e4a` reads it, though it counts the holes.
- **Test.** `TestAFileOfOtherValuesPushesNoEntryOut` in `internal/store/feed`.
- **Cost.** Those values are written once more, and the feed's syncs, and so checkpoints, wait meanwhile. Up to an eighth of
  `--feed-size` can still go to values that no entry needs.
