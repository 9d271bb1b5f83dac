# Status called a chain whole while it refused half of its keys

Scripts: `handover_whole_chain_closed_by_empty_target`. **Partly fixed.**

- **Found by** independent testing of `07516e4a`, in its part on recovery amid splits and merges.
- **How it showed.** After a power cut amid a split, with a node of the new chain away, status said "1 of 1 chains take writes".
- **Cause.** S6 closes the moving slots until both chains have cancelled, and the diagnosis had no case for that.
- **Fix.** Such a source is down and not writable, with the reason and the remedy. The wait itself stays, since the target may have taken writes.
- **Test.** `TestAChainThatClosesMovingSlotsIsNotWhole` in `internal/protocol/plan`.
- **Cost.** None.
- **Left.** The wait, which `test/known/handover_whole_chain_closed_by_empty_target.py` shows. By reasoning, the source cannot end it alone: its disks may all be old, and the absent node's may be
  the only one to show that the target had the slots. The remedy is to start that node, or `picket node lost`.
