# A chain stayed down for a log entry that one member had lost, and no other supplied

Script: `disk_lost_last_entry_stops_chain`. **Fixed.**

- **Found by** the recorded check of `f4a102b`, in one run, and then by aimed testing of `f1a3a4a`.
- **How it showed.** The power of all nodes was cut with a write in flight, and its record was spoilt on the members that had logged it. The chain served nothing, beside three or four sound disks.
  Status said that a member was about to be removed. To declare the damaged nodes lost brought the chain back, and halted it when they returned.
- **Cause.** An entry was given up only if it was of the newest view and every other log was whole. Any damaged log that ended in a gap counted as another history. And the managers did not learn that a node with a damaged log had restarted.
  The same code could cut committed entries, after one lost marker.
- **Fix.** [One pure package](../lineage.md) bounds what can have committed. A damaged log reports what it knows to have committed, and only that halts a chain.
- **Test.** `TestALostWriteInFlightStopsNoChain` and `TestNodesThatWereDeclaredLostHaltNoChainForAWriteInFlight` in `test`, `mendlog_test.go` in `internal/store`, the model in `internal/protocol/lineage`, and the simulator's story of damaged logs.
- **Cost.** Status names a file in `aside/` for a write in flight that damage has taken.
