# A head that only the managers cannot reach never learns new addresses, and its transfers hang

Scripts: `ledger_unreached_head_strands_transfers`. **Fixed.**

- **Found by** a new tester of `07516e4a`, in the part on the core.
- **How it showed.** For 40 s both chains took every write, `OUTCOME` stayed `PENDING`, and the wallets were 700 and nil. That
  head also refused writes to the other chain.
- **Cause.** A node with no leader got newer views from other nodes, but only a map has addresses.
- **Fix.** Every eighth time that such a node asks another for views, which is every 2 s in a small cluster, it asks for a newer map too.
- **Test.** `TestAHeadThatReachesNoManagerLearnsNewAddresses` in `test`.
- **Cost.** While there is no leader, an eighth more connections between nodes, and a whole map for each node that is behind.
