# Status called a chain down that took every write

Script: `ops_status_calls_writable_chain_down`. **Fixed.**

- **Found by** independent testing of the fix for [ops_status_misses_hung_chain](ops_status_misses_hung_chain.md).
- **How it showed.** One read of the feed hung on a member that `min-replicas` kept in. Writes went on, and status exited with 4.
- **Cause.** A node's report did not say whether a write or a read was waiting for its disk, and either was taken to stop all commits.
- **Fix.** The report says when only reads wait. Status then names the member, and goes by the head's word on writes. It cannot tell if the read that hangs is a write's own.
- **Test.** `TestAReadThatHangsLeavesAChainWritable` in `internal/protocol/plan`.
- **Cost.** A field in the report, which earlier releases pass over.
