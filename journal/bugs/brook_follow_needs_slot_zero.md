# While the chain of slot 0 is down, a reader that starts gets nothing of the other chains

Scripts: `brook_follow_needs_slot_zero`. **Fixed.**

- **Found by** a new tester of the feed's fixes, which did not cause it.
- **Promise.** `Follow` reads every chain and waits out any outage (R9). This costs availability and the reader's place. No answer is wrong.
- **How it showed.** `picket feed --cursors` started during such an outage, printed nothing, and afterwards got `FELLOFF` on a chain that never failed. With the last chain down instead, it read the healthy one.
- **Cause.** By the code, `countChains` sends `PICKET CHAINS` with the empty key, which is of slot 0, and `Follow` starts no chain until that is answered.
- **Fix.** Each try takes another key, and so soon reaches a chain that is up.
- **Test.** `TestChainsAreCountedWithoutSlotZero`.
- **Cost.** None known.
- **Runs.** Broken 2 of 2, with one replica. The control held once. `07516e4a` has it too (1 of 1).
