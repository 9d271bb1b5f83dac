# A done sale ends as refused if two lost chains are restored with its seller erased

Scripts: `tenth_sale_refused_after_rehearsal`. **No longer shows.**

- **Found by** a tester of [the fix for two lost chains](relic_sale_refused_after_two_losses.md). It is older than that fix.
- **How it showed.** The archive ended while a sale was pending. The sale was done, the buyer's and seller's chains were lost, and both restores got `--erase` for the seller.
  The sale ended as refused, and the third payee kept the buyer's 10 coins (2 of 2; the control held).
- **Cause.** `refusedByArchive` tries the seller's half on keys that the seller's restore then erases.
- **Fix.** None of its own. The script failed at `23d986c5`, and held 2 of 2 on a build with `8fa7e869`, which mends restores of several lost chains. We did not bisect it.
- **Test.** None of its own.
