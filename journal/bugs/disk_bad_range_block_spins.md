# One bad sector kept a node cutting a table out for many minutes

Script: `disk_bad_range_block_spins`. **Fixed.**

- **Found by** independent testing of `24e875b`. `283f004` mended it in 4 s.
- **How it showed.** The sector was in a table's deletions of ranges. The node spun on a core, wrote nothing back and mended nothing.
- **Cause.** The cut went through the table's list of keys, and each try read that block again. Pebble searches a bad block for a flipped bit, which takes a second for a large one.
- **Fix.** A cut finds out once that nothing can be read past such a table, and gives up its bounds with no further read, also while it goes through another table's keys.
- **Test.** `TestACutReadsBadDeletionsOfRangesOnlyAFewTimes` in `internal/store`.
- **Cost.** None.
