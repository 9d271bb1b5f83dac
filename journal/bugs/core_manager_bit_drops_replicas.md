# One flipped bit in a manager's log cut every chain down to one replica

Scripts: `core_manager_bit_drops_replicas`. **Fixed.**

- **Found by** further independent testing of `283f004`, in its part on core.
- **How it showed.** `"replicas":5` became `"replicas":1` on one manager, which later led.
- **Cause.** Raft entries had no checksum.
- **Fix.** Each has one, which travels with it. A manager checks its whole log as it starts, and stops with the advice to empty its folder.
- **Test.** `TestAFlippedBitInTheLogStopsAManager` in `internal/manager`.
- **Cost.** Format: eight bytes for each entry, which earlier releases carry along. Entries that those stored stay unchecked until a snapshot replaces them.
