# A SCAN tour of the masters missed keys if a head moved

Script: `known_scan_tour_misses`. **Fixed.**

- **Found by** the project's own documents, and then shown by independent testing of `283f004`.
- **How it showed.** One planned restart, and a tour lacked 7 keys of 40, with no error.
- **Cause.** Each master scanned the chains that it headed just then, and a chain moved from one that was still to be visited to one that was done.
- **A wrong proof.** This file once said that no fix was possible. A chain moves from B to A, and B is then sent `SCAN 0`. If the tour began before the move, B must return the chain.
  If it began after, "B must answer as usual". That second half is false: `SCAN` may repeat keys, so B can return the chain in both histories.
  What the argument does prove is that B can never know when the last old tour is over.
- **Fix.** The map keeps each chain's former heads, and they go on covering it. [scan.md](../scan.md) has the design, and when they may forget.
- **Test.** `TestATourOfTheMastersMissesNoKeyWhileHeadsMove` in `test`, `TestFormerHeadsOutlastEveryTour` in `internal/protocol/plan`, and `TestAMasterScansWhatAClientMayTakeItToHead` in `internal/server`.
- **Cost.** After a head has moved, `SCAN` and `KEYS` return its chain's keys from two masters.
