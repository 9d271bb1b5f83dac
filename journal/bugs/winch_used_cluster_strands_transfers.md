# A restore into a cluster that had had transfers stranded the backup's pending ones

Script: `winch_used_cluster_strands_transfers`. **Fixed.** `07516e4a` has it too.

- **Found by** a tester of the operator's tools, on `a864a0e2`, in three runs of three.
- **How it showed.** A standby cluster was tried with a few transfers. Its keys were deleted, and its IDs expired. A restore into it exited with 0, and 16 to 184 gifts stayed pending, with their coins in no wallet.
- **Cause.** The test of whether a chain is empty looked at keys and IDs, but not at inboxes, which stay for good. Their floors were above the restored serials, so each delivery passed for one that was settled and forgotten (T6).
- **Fix.** A chain with an inbox is not empty. The restore is refused before it changes anything, and says to use a new cluster, as the manual always has.
  To clear the inboxes instead would let a delivery of the earlier use, if one were still on its way, run again.
- **Test.** `TestAChainThatHasTakenATransferIsNotEmpty`, seen to fail without the fix. The script now ends at the refusal, and its control holds.
- **Cost.** A cluster that has had a transfer can never take a whole restore.
