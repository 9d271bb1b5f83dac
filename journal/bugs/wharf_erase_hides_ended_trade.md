# A restore's second run did not list a trade that its first had ended

Scripts: `wharf_erase_hides_ended_trade`. **Fixed.**

- **Found by** a tester of the fixes to restores. `8fa7e869` caused it.
- **How it showed.** Two chains showed as lost. The first was restored with `--erase` of a seller in the second, and waited. The second's disks came back with the trade done.
  The restore was run again, and its first list discarded, as it had said. The buyer had paid and had no sword, and the new list was empty.
- **Cause.** The first run ended the trade with no outcome, so that it could not revive the seller. The second found the outcome, but settling does nothing for a transfer that has left the outbox.
  Each run made its list from the files and the other chains, and never from what an earlier run had done.
- **Fix.** The entry that ends a transfer with no outcome notes its serial, and the entry that opens the chain clears those notes. Each run, `--check` too, asks a sealed chain for them, and lists them whatever else it finds.
- **Not chosen.** Ending the trade only after the wait: the other chain's restore opens this one, so every such loss would need a third run. Reading the receipt: it does not show how one part of a sale ended, and an erased home has none.
- **Test.** `TestALaterRunListsWhatAnEarlierOneHasEnded` in `backup`.
- **Cost.** The trade is listed, not finished, though its outcome has turned up. A head of an earlier release keeps no notes.
