# A restore lists a paid seller as `UNPAID`, and says to pay again

Scripts: `relic_paid_seller_listed_unpaid`. **Fixed.**

- **Found by** a new tester of the fixes, in the part on restores and sales.
- **Promise.** K21, and `docs/run/backup.md`: only "the parts that no other chain has are listed as `UNPAID`".
- **How it showed.** The buyer's chain was restored with `--partial` while the seller's disks were not mounted. The seller's part "is unpaid", and "Make each under a new ID".
  The disks came back, and after that step the seller had 540 for a sale of 270. A later line calls the list incomplete, but not that one of its lines may be false.
- **Cause.** `e2283dfd`. `listUnpaid` sets `Unsure` from `Unlisted` alone, and not from `AlsoLost`. If the seller's chain is only down, the line has its doubt.
- **Runs.** Broken in 2 of 2 at `c2a84de0`, and the control holds. `07516e4a` has no such line.
- **Fix.** A part in a slot that another lost chain may have served is unsure too.
- **Test.** `TestAPartInAnotherLostChainMayHaveBeenPaid` in `internal/tools/backup`.
- **Cost.** None.
