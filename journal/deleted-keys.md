# Deleted keys give their room back

**Decision: once a minute the store flushes what has been logged, and compacts the keys' tables if an eighth of their entries are tombstones** (`store/deleted.go`).

On a quiet node, 63 MB of 108 were left two minutes after their small keys had been deleted. The deletes were still in memory, and Pebble compacts its first level only at 16 sublevels.

| Option (reasoned) | |
|---|---|
| Count deleted bytes as entries are applied | A blind delete does not know its key's size, a restart loses the count, and it is on the hot path |
| Pebble's estimate of the bytes under each tombstone | It looks only at lower levels, and a small store has everything in the first |
| **Count the tables' tombstones,** and the bytes under deleted ranges | Built. The tables record both. It takes keys to be of one size |

Request IDs are left out, since they expire as ranges. An idle cluster is not flushed each minute: it takes 256 KiB of entries. A compaction is followed by a rest of twenty times its length.
In the test, 4 MB of keys shrink to under a third within three such turns of deleting three quarters. It has not been run on a large store.
