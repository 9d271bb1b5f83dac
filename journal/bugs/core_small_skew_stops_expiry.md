# Two clocks that were seconds apart stopped expiry, in silence

Script: `core_small_skew_stops_expiry`. **Fixed.**

- **Found by** independent testing of the fix for [two clocks of four](core_two_clocks_of_four.md).
- **How it showed.** With `--replicas` 2 and one clock 2 s ahead, nothing expired, writes to due keys were refused, and no log had a word.
- **Cause.** Any even split of over a lease stopped expiry, and no further clock would ever come to decide it.
- **Fix.** Up to 10 s apart, the chain keeps to the time that it last agreed on, held between the two halves, and goes on expiring. Beyond that it still stops, and its nodes log an error.
- **Test.** The last story of `internal/protocol/chain/testdata/expiry`.
- **Cost.** A head that starts during such a split goes by its own clock, so a deadline can then come up to 10 s early.
