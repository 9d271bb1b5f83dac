# A release in doubt stopped the clean reads of the moving slots

**Mended** by rule S9. No answer was wrong. `TestCleanKeysAreReadWhileTheirReleaseIsInDoubt` aims at it on real processes, and the simulator's story of moves does too.

- **Found by** the [recorded check](../independent-check.md) of `fbfe39b9`, in one of eight outages of the managers amid 32 moves.
- **How it showed.** One node was dead. Every node that was asked refused a key that nobody wrote, until the majority was back. Promise 4 allows 2 s. The chain's other slots were read.
- **Cause.** The source's tail died while *Release* (S4) was on its way. The others cannot tell that from a tail that has committed it, and told the target, which may then take writes.
  The simulator had missed it because it asked the gate whether a key is clean, and a release makes them all dirty.

| Option | |
|---|---|
| The target acquires only once all of the source's members know of the release | A whole target's writes would wait for a short source, which promise 4 forbids too |
| The survivors take the release for committed | The silent tail may be alive, lack the entry, and carry the chain on with the managers. It would thaw and take writes |
| The target lends the source a lease | A member that leaves hands its promises back (L3), so a lease that rests on its own can end early. It would need a new kind of promise |
| **A question to the target for each group of reads** | Chosen. It is R2 with a member of the target in the tail's place, and needs no clock. Only reads in this rare state pay the round trip |

The source's own lease rules out a thaw, and the target's word rules out Acquire. So the frozen rows are current.

**What the simulator found in the mend.** The first version answered no read. On a chain that has long been blocked a read's deadline is at once, so each was refused before its question had left.
A read now outlasts that while the target is answering. If none of its members does, reads still fail at once, and hold up no other chain's replies.

By reading, a second hole was closed with it: a target's member asked only the source whether it had released, though the last one alive that knows may be in the target.
