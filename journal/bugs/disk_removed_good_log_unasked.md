# Nobody asked a former member for the last good copy of an entry

Script: `disk_removed_good_log_unasked`. **Fixed.**

- **Found by** independent testing of `74c8987`.
- **How it showed.** After a crash, one record of the log was bad on every member. A node whose place a spare had taken was running, and had the record. The chain stayed down.
- **Cause.** Only members and learners were asked for entries. And while the map called a chain whole, a former member was known only by its request to drop its copy, which takes a replica at both ends. A damaged log runs none.
- **Fix.** If the holders lack an entry and it cannot be done without, every other node is asked. Their answers have no say in a cut, and their entries from before a fork are not taken. They are asked for keys and values too, whether or not the chain is whole.
- **Test.** `TestANodeThatIsNoHolderSuppliesAnEntryButHasNoSayInACut` in `internal/store`, and `TestAChainAsksEveryNodeButTakesNoKeysFromBeforeAFork` in `internal/node`.
- **Cost.** More questions while something has no good copy, and a wait for each node that does not answer.
