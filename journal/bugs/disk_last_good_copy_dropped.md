# After a restart, a former member dropped the last good copy of a value

Scripts: `disk_last_good_copy_dropped`, `disk_mended_value_not_durable`. **Fixed.**

- **Found by** independent testing of the fix for `known_bad_value_blocks_repair`, before it was released.
- **How it showed.** A chain was repaired without a bad save, and its members were restarted. The node that had been away returned with the good save, and was told that it might drop its copy.
- **Cause.** Which values are bad was known only in memory. And a value that had just been fetched was only in memory too, when the member stopped asking for it.
- **Fix.** The list of blob files says that some value is wanted, from the first vain attempt until all are mended. A node that starts so lets no former member drop a copy until its scrub has found which. A mend ends only once it is on disk.
- **Test.** `TestAChainNeedsAnotherCopyUntilItsValueIsBackOnDisk` in `internal/store`.
- **Cost.** After such a start, former members of all the node's chains keep their copies for as long as a scrub takes. A flush for each round of mended values.
