# Slow readers pin a node's memory

Scripts: `disk_slow_readers_pin_memory`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `disk`.
- **How it showed.** Promise (docs/run/deploy.md "Memory", docs/design/storage.md "Memory"): a node takes its --cache and at most about 1 GB
  more. Steps: one hash of 150 MB. Ordinary writes of 900-byte values go on. After each 60 MB of them, one more client starts an
  HGETALL of the hash and reads it steadily at about 1 MB a second, far above the documented 64 KiB in 30 s. There are 32 in the
  end. Expected: the node, with a cache of 64 MiB, stays under 1.1 GB (the script allows 1.5), or cuts such readers off, or makes
  them wait. What comes: each reader keeps the memtables of its own moment, 64 MiB apiece, outside every budget. The node passes 2
  GB. The control has the same writes and the same readers, but all of them start at one moment.
- **Cause.** By reading: the Reading's Pebble iterator keeps the memtables of its moment after they are flushed. `streamSize`
  counts 260 KiB for such a stream.
- **Fix.** Once readings keep more than one flushed memtable, the oldest stream goes to [a spool](../spools.md), and no new one
  opens meanwhile.
- **Test.** `TestNoStreamOpensWhileThoseThatAreOpenPinTooMuchMemory` and `TestASlowClientDoesNotDecideHowLongTheStoreIsPinned`.
- **Cost.** Replies of over 1 MiB wait while that lasts.
