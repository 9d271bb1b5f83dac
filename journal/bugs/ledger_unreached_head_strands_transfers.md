# A head that only the managers cannot reach never learns new addresses, and its transfers hang

Scripts: `ledger_unreached_head_strands_transfers`. **Open.**

- **Found by** a new tester of `07516e4a`, in the part on the core.
- **How it showed.** For 40 s both chains took every write, `OUTCOME` stayed `PENDING`, and the wallets were 700 and nil. That
  head also refused writes to the other chain.
- **Cause.** By reading: gossip (`fetchViews` in internal/node/gossip.go) brings views but no addresses, and `Mesh.locate`
  (internal/peer/hello.go) has only the stale map and the nodes that happened to call in. Nothing moves the head of a chain whose
  head no manager hears. It is a sibling of `handover_gone_chain_strands_cut_off_node`, but takes no merge; passing whole maps by
  gossip would mend both. A relayed delivery would mend this and `ledger_one_cut_link_strands_transfers`.
- **Fix.** None has been tried yet.
- **Test.** `test/known/ledger_unreached_head_strands_transfers.py`, which is expected to fail.
