# A chain that was lost just after a merge lost its own recent changes

Scripts: `recover_merge_drops_own_recent`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on backup and restore.
- **How it showed.** The archive had a purchase and an erasure in the chain's old slots. After the restore the purchase was gone, and the player was back.
- **Cause.** `investigate` dropped all recent changes if any slot had to come from another chain's files, so that the rows were of one instant.
- **Fix.** Only the gained slots go back to the cut (B8). The chain's own recent changes are surveyed like another chain's log, so each transfer between the two kinds of slot is listed, and its ID stays spent.
  The unfinished merge's copy is left out, since its inboxes would pass undone deliveries off as done.
- **Test.** `TestAChainThatIsLostAfterAMergeKeepsItsOwnRecentChanges` and `TestMoneyAddsUpAfterRandomMovesAndALoss` in `internal/tools/backup`.
- **Cost.** Those transfers need compensating, where both halves used to be lost. The printed time is still the cut's.
