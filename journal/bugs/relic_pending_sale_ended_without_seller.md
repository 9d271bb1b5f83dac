# With the seller's chain lost too, a restore ends a pending sale without its away half

Scripts: `relic_pending_sale_ended_without_seller`. **Fixed.**

- **Found by** a new tester of the fixes, in the part on restores and sales.
- **Promise.** K23: transfers up to the restored time "are finished, once". K21: the list says which halves are undone.
- **How it showed.** Buyer's and seller's chains were restored from an archive that ends with the sale pending. It says `DONE`, both have the sword, and the seller has no pay. It is listed.
  With `--returns` the seller's disks come back, and the sale is whole. The first run's "its away half is undone" is then false. The second run lists nothing, but is only said to list
  "their transfers too", and nothing says to discard the first list. Whoever follows that pays the seller twice.
- **Cause.** `e2283dfd`. `recall` gives an empty answer for a lost chain, which `findOutcome` takes for "never delivered". `bindToVerdict` then settles the home as done and lists the half, so it is never delivered.
- **Runs.** Broken in 2 of 2 at `c2a84de0`, and in 2 of 2 with `--returns`. The control holds. `07516e4a` holds both ways, so the change caused it.
- **Fix.** The half stays pending, and is delivered again once its chain serves. Its line says to do nothing if the sale then ends as `DONE`, which is true whether the disks return or not.
  A waiting chain's run also says to discard its list if it is run again. A half that the restored keys refuse is [listed](relic_sale_refused_after_two_losses.md).
- **Test.** `TestAPendingSaleReachesASellerWhoseChainWasLostToo` in `internal/tools/backup`.
- **Cost.** The operator has to look at the sale's outcome afterwards.
