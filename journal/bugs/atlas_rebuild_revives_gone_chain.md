# Beside nodes of 07516e4a, a rebuild revives a gone chain as lost, and `status --wait` does not return (minor)

Scripts: `atlas_rebuild_revives_gone_chain`. **Open.**

- **Found by** a new tester of the fixes to rebuilds.
- **How it showed.** Nodes of 07516e4a forget a merge whose source has gone. New managers rebuild. The chain is back as retired
  and lost, and still is 40 s later. No key is affected.
- **Cause.** By reading: by reading: the nodes run empty replicas for the old map, so they count as holders, and `Rebuild` does
  not make the chain Gone. It then waits for `Spent` from empty replicas, which the old nodes seem not to report.
- **Fix.** None has been tried yet.
- **Test.** `test/known/atlas_rebuild_revives_gone_chain.py`, which is expected to fail.
