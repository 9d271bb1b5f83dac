# A chain that was lost while it was being split could not be restored

Scripts: `recover_waiting_split_blocks_restore`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on recovery.
- **How it showed.** `restore --chain` said to wait for the move to end, and the move waited for the lost chain. It took a chain that had gained its slots since the backup.
- **Cause.** `lacksSlots` refused for any move in status, also one that had been called off and only waited to be ordered again.
- **Fix.** It passes over a move that is not ordered. Giving up the waiting split would have done too, but loses the operator's `--at` whenever a chain merely seems lost.
- **Test.** `TestASplitThatWaitsForALostChainDoesNotBlockItsRestore` in `test`.
- **Cost.** None.
- **See also** [the loss of both chains of an ordered move](cargo_two_lost_in_merge_never_restore.md).
