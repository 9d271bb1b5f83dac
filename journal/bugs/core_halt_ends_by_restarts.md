# A halt ends by itself after 32 restarts

Script: `core_halt_ends_by_restarts`. **Open.**

- **Found by** independent testing of the fixes, at `c215f64`.
- **How it showed.** A chain was halted beside a running node with 100 writes that it lacked. Its members restarted 32 times, and that node was then overwritten, with no problem in status.
- **Cause.** At the limit of 32, `noteGap` drops the oldest gap even if a rival's log ends in it.
- **Fix.** None has been tried yet. It could drop the oldest gap in which no node's log ends.
- **Test.** The script, in `test/known`, which is expected to fail.
- **Cost.** None.
