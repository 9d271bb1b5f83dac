# A node whose links lose only large packets (a wrong MTU) stops its chains for good, while `picket status` says that all is well

Scripts: `leases_large_packets_stop_chains`. **Open.**

- **Found by** independent testing of `07516e4a`, in its part `leases`.
- **How it showed.** Promises: with a majority of managers a chain goes on without a failed member (docs/protocol.md); "A node
  whose network stalls for over half a lease is removed" (docs/promises.md); `picket status` exits with 4 if a chain takes no
  writes (docs/runbook.md). Steps: seven nodes, default settings. Packets of over 1,400 bytes between n5 and the other nodes are
  dropped. A client stores one value of 3,000 bytes in each chain, and other clients go on incrementing small counters for 45 s.
  Expected: n5 is removed, and the writes go on (as in --control, where n5 loses packets of every size). Comes: leases have a
  connection of their own, whose packets are small. So nobody finds n5 silent, though no entry gets past it. Every write to its
  chains ends INDOUBT, and status calls them whole and writable.
- **Cause.** By reading: leases have a connection of their own (`links` in internal/peer/mesh.go), whose packets stay small, and
  only it is evidence for M2 and M6 (`summarize` in internal/chain/report.go). Nothing reports a member that answers asks and gets
  no entries. The head's `writable` does not look at whether entries commit. Any fault that stops the second connection alone
  should do the same (reasoned).
- **Fix.** None has been tried yet.
- **Test.** `test/known/leases_large_packets_stop_chains.py`, which is expected to fail.
