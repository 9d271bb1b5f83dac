# A sale's royalty undid `restore --erase`

Scripts: `wharf_royalty_revives_erased_player`. **Fixed.**

- **Found by** a tester of the fixes to restores. `07516e4a` has it too.
- **How it showed.** The erased player was a further payee in the buyer's chain, and the seller's chain was lost too. Both lists were empty, and once the chains opened the player had coins and a ledger line.
- **Cause.** A restore delivers the transfers within its chain before it erases. But a payee's part awaits the seller's verdict (T9), which came only after the opening.
- **Fix.** `endErasedPayees` ends and lists such a part, if the restore will not settle the seller's half itself. A payee in another lost chain was already treated so. The rest of the sale goes on.
- **Test.** `TestAPendingRoyaltyRevivesNoErasedPlayer` in `backup`.
- **Cost.** If the seller then refuses, the payee's share is not refunded, and is left to the list.
