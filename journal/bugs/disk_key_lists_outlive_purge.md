# After a roll back, the tables' lists of keys outlasted a purge

Scripts: `disk_key_lists_outlive_purge`. **Fixed.**

- **Found by** independent testing of the fix for `known_holes_overlap`, before it was released.
- **How it showed.** An erased player's key names stayed in `.keys` files.
- **Cause.** The earlier release does not know those files, and so never removes them.
- **Fix.** They are written only once the folder is marked with format 7, which that release does not open.
- **Cost.** Until `picket upgrade`, a bad block costs as much as it did before.
- **Since then.** They are always written, since [every folder is marked with format 8](../old-formats.md) or later.
- **Test.** `TestAPurgeRemovesTheListsOfKeys` in `internal/store`.
