# A release in doubt stops the clean reads of the moving slots

Script: [`record_release_stops_clean_reads`](../../test/known/record_release_stops_clean_reads.py). **Open.** No answer is wrong.

- **Found by** the [recorded check](../independent-check.md) of `fbfe39b9`, in one of eight outages of the managers amid 32 moves.
- **How it shows.** One node was dead. Every node that was asked refused a key that nobody wrote, until the majority was back. Promise 4 allows 2 s. The chain's other slots were read.
- **Cause.** The source's tail died while *Release* (S4) was on its way. The others cannot tell that from a tail that has committed it, and told the target, which may then take writes.
  The script aims at that step. With the same deaths one step earlier, both halves are read.
- **Why it is open.** The window is the time of about two commits in each move, and closing it changes the protocol. Two ways, both only reasoned:
  - The source's members ask the target whether it has logged *Acquire*, as they would ask their tail. If not, their rows are current. That costs each such read a round trip.
  - The target acquires only once all of the source's members know of the release. A whole target's writes would then wait for a short source, which promise 4 forbids too.
- **Remedy.** Bring the majority back.
