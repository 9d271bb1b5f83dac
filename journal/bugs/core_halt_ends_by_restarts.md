# A halt ends by itself after 32 restarts

Script: `core_halt_ends_by_restarts`. **Fixed.**

- **Found by** independent testing of the fixes, at `c215f64`.
- **How it showed.** A chain was halted beside a running node with 100 writes that it lacked. Its members restarted 32 times, and that node was then overwritten, with no problem in status.
- **Cause.** At the limit of 32, `noteGap` drops the oldest gap even if a rival's log ends in it.
- **Fix.** A gap in which a rival's log ends is marked in the chain's record, and is not forgotten while the chain is halted. So the halt also outlasts that node's absence and a new leader.
- **Test.** `TestC5AHaltOutlastsAnyNumberOfRestarts` in `internal/protocol/plan`.
- **Cost.** None.
