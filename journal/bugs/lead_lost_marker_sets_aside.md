# Losing Pebble's empty marker files set all of a node's data aside

Scripts: `lead_lost_marker_sets_aside`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on lead.
- **How it showed.** After a copy that skipped empty files, all five nodes came up empty.
- **Cause.** Their names say which manifest and format are in use, and they had no mirror.
- **Fix.** They are made anew, from the newest manifest that has a good record, and the one format that is used.
- **Test.** `TestSpoiledFiles` in `internal/store`. It no longer excuses those files.
- **Cost.** None.
