# After a split, a new reader of a healthy cluster's feed dies with FELLOFF

Scripts: `audit_new_reader_falls_off_after_split`. **Partly fixed.**

- **Found by** a new tester. 1039a87f caused it. `07516e4a` holds.
- **How it showed.** Chain 1 had split longer ago than the retention, and chain 0 split now, under steady writes. Each `picket feed` from `OLDEST` ended with `FELLOFF` (6 of 6).
- **Cause.** That of [the wait for a chain that is down](brook_down_chain_holds_all_feeds.md). A first page waited for chain 0's whole backlog before its hand-over,
  whose epoch was low, although no slot had come from there. The page's position aged out meanwhile.
- **Fix.** A page waits for no unrelated chain, and the tester's script then held. A variant whose chains all came from chain 0 still failed (3 of 3 readers).
  So an `OUT` that is a chain's last hand-over now names its last slot, and a chain that begins above that does not wait for it.
- **What is left.** A related chain that has split twice within the retention, at epochs no higher than the waiting chain's. Its first `OUT` says nothing of the next.
  The search would have to go on past it, for each waiting chain. That was not tried. The reader gets an error, and no gap.
- **Test.** `TestABacklogOfLowerSlotsHoldsNoPage` in `client`. `test/known/audit_new_reader_falls_off_after_split.py` shows what is left, and is expected to fail.
- **Cost.** One more part in a reply to `NEXTMOVE`.
