# Two releases show one entry of the feed in different orders

No script. **Gone** with the builds before format 8, which can no longer be in a cluster.

- **Found by** the recorded check, in clusters that mixed `283f004` with later builds.
- **How it showed.** One cursor had the same changes in two orders, by the node that was asked. Either order rebuilt the same data in the cases that were read.
- **Cause.** Later builds show a key's new members before the removal of its old ones, so that a reader who applies them in order never empties the key on the way.
- **Fix.** None. The old order was the bug, and it ends with the upgrade. The changelog says so.
- **Test.** None.
- **Cost.** None.
