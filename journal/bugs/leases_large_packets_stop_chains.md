# A node whose links lose only large packets (a wrong MTU) stops its chains for good, while `picket status` says that all is well

Scripts: `leases_large_packets_stop_chains`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `leases`.
- **How it showed.** Packets of over 1,400 bytes to and from one node were dropped, and a client stored 3,000 bytes. Every later write to that node's chains ended `INDOUBT`, and `picket status` exited with 0.
- **Cause.** Leases have a connection of their own, whose packets are small, and only it was evidence for M2 and M6.
- **Fix.** A member whose chain has committed nothing for half a lease sends its mates a probe of 10 KiB, the way that entries go. A mate that answers asks but no probe for 3 s counts as silent, and cannot rejoin, until one passes
  (M10, [why](../useful-answers.md)). Its head then reports that it takes no writes, so status says so too. The script's longest gap in writes was 5.8 s.
  It takes format 9. Nodes of `07516e4a` answer probes, but send none.
- **Test.** `TestAMateThatNoEntryReachesIsSilent` in `internal/protocol/chain`, and the simulator's story of three regions. `TestAChainThatWaitsForADiskFindsNobodySilent` is the other side.
- **Cost.** While a chain stands still, up to 80 KiB a lease from each member to each mate. A member that reads none of a mate's entries for 3 s is removed.
