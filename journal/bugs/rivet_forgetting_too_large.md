# A merge's returning target never settled if it had to forget over 20 MiB of transfers

Scripts: `rivet_forgetting_too_large`. **Fixed.**

- **Found by** a new tester of [the fix for a returning target](anvil_returning_target_pays_twice.md), which caused it.
- **How it showed.** With 7,000 pending gifts of 60 items each, the target's own transfers stayed pending, its writes timed out, and members dropped out. Nothing named the cause.
- **Cause.** `ForgetTransfersFrom` made one entry of the whole outbox, which was refused as too large, and tried again.
- **Fix.** An entry forgets about 256 KiB of parcels, and never splits a sale's parts. Only the entry with the last of them settles the move, so until then
  the courier holds the rest back, and a new head goes on from there. The state is set aside before the first.
- **Not chosen.** To log each piece as a step of the move, by which a restore knew such an entry: the feed and backups would take its tenure for a second acquisition.
  A field under the refund's mark says so instead.
- **Test.** `TestASettlementForgetsALargeOutboxInPieces` in `move`, which fails with no bound on a piece. The script holds, with and without `--control`.
  It also held, in one run, with both members killed after 531 of the 7,000 were forgotten.
- **Cost.** The target's own transfers wait until the last piece: 10 to 15 s after the restart in that run, on a busy machine. A head that takes over midway writes a second file to `aside/`,
  which lacks the transfers that were forgotten before; the first file has them. The pieces have only plain deletes, so members of any release apply them alike.
  A restore by `07516e4a` reads each as one refund.
