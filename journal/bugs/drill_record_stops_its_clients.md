# A drill's growing record stops its own clients for a second

Scripts: the drill `moment`. **Fixed.** The recorder was wrong, and the product right.

- **Found by** CI, on `7219f618`.
- **How it showed.** 89 requests to whole chains took just over a second, all at one moment, and the load generator dropped one.
- **Cause.** The probes kept their ops in one slice. In the record, no op began or ended for 836 ms at op 769,939, and for 1,168 ms at op 962,606.
  That slice grows at 769,920 and 962,602 ops, by copying 148 and 185 MB. We take it that the collector then stops every other goroutine while it waits for the copy.
  It may also have had a part in [the late resumption](drill_moment_resumes_late.md), whose record is lost.
- **Fix.** The ops are kept in blocks, and never copied while clients run. No limit, workload, seed or claim changed.
- **Test.** `TestTheRecordGrowsWithoutMovingOrLosingAnOp`, which is of the new code alone.
- **Cost.** None.
