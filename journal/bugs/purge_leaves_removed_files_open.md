# A purge ended while the nodes still had an erased player's files open

**Mended before release.**

- **How it showed.** For seven seconds after `picket purge` had said that nothing was left, an erased value could be read through `/proc/PID/fd`, in removed segments of the log.
- **Cause.** A large removed file stays open while it gives its blocks back a piece at a time, and the purge waited only for the names to go.
- **Fix.** A purge waits for those files too. To close them at once would hold up the syncs, which the pieces are there to prevent (reasoned). On four nodes, a purge took 35 s instead of 21 (one run each).
- **Test.** `TestAPurgeLeavesNoRemovedFileOpen`.

## The pieces, tested by someone else

Four nodes on 1.2 GB of tmpfs each took 100 KB values, and every read and the final state were checked. There were eight kills while files waited, a lost disk, and a kill of all nodes.
Backups, feed readers and a program that held the nodes' files open ran throughout. Then the disks were filled and emptied twice. This ran once before the fix and once after.

- No value was wrong, no damage was counted, and none of the 432 files that were held open without a name was cut. The room was back 3 to 16 s after the deletes.
- Three of twelve backups gave up. The one whose reason was kept had outlasted the feed, of 48 MiB. The other nine passed `restore --check`.
- **Not tried:** a real disk, a power cut, and how much later a killed node's exit is proved.
