# Thousands of patches that nodes forward to each other fail with no fault

**Fixed,** by undoing its cause. `07516e4a` passes the script: `7794b7a9` caused it.

- **Found by** a tester of [that fix](strain_patches_of_saves_fail_writes.md).
- **How it showed.** At each of three nodes, 700 clients each sent one SETRANGE of a value of 1 MB, on four cores. 421 to 721 of the
  2,100 got INDOUBT or UNAVAILABLE, with no view change and nothing in the log that was read.
- **Cause.** Not found, for lack of time. A guess, untested: a head throws away hundreds of runs in a row, which count as little work,
  and its links or chains go unserved for longer than their patience.
- **Tried.** [Keeping such patches out of the replies' memory](plumb_patches_hold_up_large_reads.md) does not help: 542 and 590 failed.
- **Test.** The tester's script was run again. It is in `932237cc`, for the next attempt.
