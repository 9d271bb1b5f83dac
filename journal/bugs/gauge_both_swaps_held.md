# Two swaps that block each other were both refused if a node died

**Mended.** It lost nothing. `07516e4a` and `e1856781` have it.

- **Found by** a tester of the core, on `a864a0e2`, in three runs of three.
- **How it showed.** Both ended in `HELD`, where docs/use/transfers.md says that the older is done.
- **Cause.** A delivery gives way to an older one that wants its goods, and after half a second to a younger one too. While the younger's try stood still in a failover, its wish stayed on record.
  So the older gave up for one that was itself about to give way.
- **Fix.** A younger one's wish counts only once it has been answered twice since the older began to wait: it has then seen the older's wish, and chosen to go on.
  A delivery also looks for older ones after a try that failed, and a wish is kept for 2 s in place of 1, so that it cannot lapse between two quick tries.
- **Cost,** reasoned. A transfer that waits while younger ones want its goods can give up two of their pauses later, which is at most a second.
- **Measured.** Two swaps ran on a made-up clock, with a sixth of the messages held for up to 2 s and a tenth lost. Of 20,000 seeds, the older lost 1,439 before the mend, and in 75 neither was done.
  After it, the older was done in all. Without the look after a failed try it lost 10 of 3,000, and with wishes of 1 s it lost 14 of 20,000.
- **On real processes** the old script failed on `e1856781`, but held twice on `eba6c2f8`. With a member paused amid the swaps, `eba6c2f8` failed in one run of two, and the mend's first form held in both. That is too few to tell much.
- **Tests.** `TestTheOlderSwapIsDoneThoughItsHomeFailsOver` fails without the mend. `TestAWaitingTransferSoonGivesUpForAYoungerThatGoesOnWaiting` keeps the rule that it narrows.

## Tested by someone else

- **Failed, and mended.** A try of over half a second counted as a break in the wait. Between regions every try can take that long, so a transfer never gave way to a younger one, which ended in `HELD` after 29 s,
  where it had been done in 3.5 s (on a made-up clock, with tries of 580 ms). A break is now only a gap in which the wish can have lapsed, and wishes last 3 s (`TestAWaitingTransferGivesUpForAYoungerBetweenRegionsToo`).
  Tries of over 1.25 s still count as breaks.
- **Held,** on a made-up clock with messages held and lost, near and between regions: the older of two swaps was done in all 3,000 seeds, against 247 losses before. Nothing hung, or ran twice.
- **Left.** Of a ring of three between regions, none was done in 5 of 1,500 seeds, and in 9 before. Nothing promises that one is.
- **On real processes,** 3,093 rings of two or three swaps met 15 kills and pauses. Just one of each was done, within 2.4 s. Every balance fitted the replies, and every repeat got its first reply.
  So it was with 3,490 amid a roll from `e1856781`. The economy's audit passed before this second mend, and the sell-out drill after it.
- **Not tried:** TLS, and real processes between regions.
