# A chain stayed down for a log entry that one member had lost, and no other supplied

No script yet. **Open.**

- **Found by** the recorded check of `f4a102b`, in one run. It has not been repeated, nor tried on an earlier release.
- **How it showed.** The power of all nodes was cut under load, and the last frame of the log was spoilt on three of seven. Two of those were members of one chain of five. That chain served no read or write for the remaining minutes of the run.
  One of the two kept saying "the log lacks entry 2.728", and that no other node had supplied it. Status named the damage, but also said that a member was about to be removed. 112 transfers did not end, so the sums of goods could not be confirmed.
- **Cause,** not confirmed. That member may alone have synced the entry, which was then never acknowledged, and the chain may be waiting for the longest log to be mended.
- **Tried.** Nothing, since it was found last.
- **Test.** None.
