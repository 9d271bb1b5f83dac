# A copy in doubt whose log lacked an entry never rejoined

Script: `disk_doubted_log_lacks_entry`. **Fixed.**

- **Found by** reading [the fix for a damaged table](disk_doubted_copy_damaged.md), and then shown on real processes.
- **How it showed.** A node was declared lost, and its chain restarted eleven times. The node came back with a bad bit in an entry that the members no longer kept. The chain stayed short.
- **Cause.** No later log may stand for one from before a forgotten gap (D4). Such a copy is compared or set aside by its replica (C7), but no replica runs on a log that lacks an entry.
  A copy from before a rebuild had the opposite fault: any higher log stood for it, so its entries were cut, and not set aside.
- **Fix.** Once a member has a whole log from after the doubt, the store sets aside the tables and the entries that it can read, and empties the chain. It does so for both kinds of doubt.
  It does not if the log ends in a known gap, which halts the chain (C5), or while a holder may want a value from it (D6).
- **Test.** `TestACopyInDoubtWhoseLogLacksAnEntryIsSetAside` in `internal/store`, and `TestAChainAsksEveryNodeButTakesNoKeysFromBeforeAFork` in `internal/node`.
- **Cost.** Disk for that copy, until an operator removes the files. Until it fits, the node does not rejoin that chain.
