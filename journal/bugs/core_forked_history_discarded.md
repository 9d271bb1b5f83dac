# A rebuild overwrote the history that it gave up

No script. **Fixed.**

- **Found by** reading the code and the project's own documents.
- **How it showed.** After a rebuild from two lines of managers, the copies of the losing line were replaced by snapshots. The operator had consented to going on without those writes, but had nothing left to settle the difference from.
- **Cause.** Such a copy falls into no gap, since it ranks below the chosen log, and only gaps kept anything.
- **Fix.** A copy from before such a rebuild is in doubt (C7). Positions prove nothing there, so it compares the time and effects of its last entries with a member's. If they differ, its state is written to `aside/` as text, and status names the file. The two histories still cannot be merged.
- **Test.** The story of "the line that is given up" in `internal/protocol/chain/testdata/copies`, and `TestAWholeStateIsSetAsideOnlyIfItFits` in `internal/store`.
- **Cost.** Disk for each such copy, until an operator removes the file. Until it fits, the copy is not replaced.
