# A merge's returning target delivered transfers from slots that it had forfeited

Scripts: `anvil_returning_target_pays_twice`. **Fixed.**

- **Found by** a tester of the fixes to lost moves. `07516e4a` has it too. It is a case that `c1f91295` left.
- **How it showed.** The chains finished a merge while the managers were down, and the target took a gift from the moved slots, which stayed pending.
  Both chains showed as lost, and the source's restore called the merge off. The source took the client's repeat as new. The target's disks returned, and it delivered its gift too: 600 for 300.
  With no repeat, the payee got 300 that nobody had paid.
- **Cause.** An outbox belongs to a chain, and not to its slots. A source gives slots up only with none of their transfers pending (S2), but nothing saw to that for a target that forfeits them.
- **Fix.** A courier holds back a transfer whose home the chain has acquired and, being in doubt (S6), does not serve (`mayForfeit`).
  If the move is done, the transfer sets out. If it was called off, the entry that logs so takes the transfer out of the outbox and the escrow, with no outcome (`ForgetTransfersFrom`).
  The file in `aside/` is written before that, and has the transfer. Holding back alone would not do: the merge is made again, and the transfer would then set out.
- **Not chosen.** A blind spot from the moved slots to all others would refuse the repeat, and new IDs too, but the payee would still get goods that nobody has paid.
  It is not needed either: what the target delivered before its loss is in the other chain's feed, so the source's restore lists it and spends its ID.
- **Tests.** `TestATransferFromSlotsThatMayBeForfeitedWaitsUntilTheyAreServed` in `transfer`, and `TestASettlementForgetsTheTransfersOfForfeitedSlotsAlone` in `move`.
  `TestATransferDoesNotSetOutAmidTheEntryThatForfeitsIt` fails without `9a4fc98c`: the store shows an entry's keys one by one, so the courier could see the doubt end before the transfer had gone.
  The script holds as it is, with `--after` and with `--control`. Three variants, one run each, also held through the end of the merge: a sale with a further payee;
  a gift that was delivered before the loss; and a plain restart of both chains, after which the gift was paid once.
- **Cost.** After a target's restart, transfers from the acquired slots wait for the move's end, as those slots' reads and writes do. Each try of a delivery makes one more atomic load.
  The entry has only plain deletes, so members of any release apply it alike. A restore by `07516e4a` reads it as one refund.
- **Left.** A target whose head still runs `07516e4a` delivers as before.
