# A slewed or coarse clock stretched leases and standstills

No script, since it would have to slew the clock of the whole machine. **Partly fixed.** The rest is an [assumption](../../docs/use/promises.md#assumptions).

- **Found by** reading the code and the project's own documents.
- **How it showed.** Reasoned only. A lease allows for 1% on each clock, and chrony by default slews by up to 8%. A cut-off member could then read for
  50 ms after a view without it had opened. With the clock source `jiffies`, one tick is up to the whole of a standstill (R6).
- **Cause.** Nodes counted on `CLOCK_BOOTTIME`, and arbiters on Go's monotonic clock. Both are slewed. Nothing looked at the size of a step.
- **Fix.** Both count on `CLOCK_MONOTONIC_RAW` plus the time suspended. A node that finds its clock coarse takes no part in standstills.
  What is left is a hypervisor that stops all of a guest's clocks. A guest that was frozen for a minute between two instructions is then, bit for bit,
  one that was not frozen. Only a round trip for every read could tell, and that is what a lease is there to save.
- **Test.** `TestTheClockIgnoresASlewAndCountsASuspend`, `TestQuickClockAllowsForASlew` and `TestACoarseClockIsNoticed` in `internal/sys/leaseclock`, on made-up
  readings, and the last story of standstills in `internal/protocol/chain/testdata`.
- **Cost.** Each reading of the clock also calls `time.Now`. A hot key's reads are slower on a coarse clock.
