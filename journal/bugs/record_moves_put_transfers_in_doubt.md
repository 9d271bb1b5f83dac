# While a cluster grows, some transfers get INDOUBT with no fault

**Mended.** No answer was wrong, and a repeat with the same ID got the outcome.

- **Found by** the [recorded check](../independent-check.md) of `fbfe39b9`. Chains doubled or halved every two seconds, and two nodes were added. 23 of about 2,150 `TRANSFER`s got `INDOUBT`. With no moves and no new nodes, none did.
- **Six had settled within 0.4 s of their take,** and their callers were still held for the whole second. By reading `internal/node/courier/caller.go`: only a settlement on its own node wakes a caller,
  and it then repeats its request there. Neither works once the head has gone to another node, or the slot to another chain.
- **The other 17** were swaps that block each other on purpose, and so spend half of that second waiting anyway. They took 0.9 to 1.5 s.
- **The easy fix is wrong.** If the request were turned away and routed again, its next try could end in `UNAVAILABLE` or `MOVED`, which say that it had no effect ([as once before](record_transfer_tryagain.md)).
- **Mend.** A waiting caller looks every 25 ms whether its head has moved. It then repeats its request at the new head over the courier's links, and heeds no answer but an outcome.
  The repeat also has that head look at its outbox at once. Such a caller waits 1.3 s in place of 1.
  `TestACallerGetsItsOutcomeFromTheNewHead` shows it.
- **That left the blocked swaps.** Doubling pauses made their half second 620 ms, a missed look cost 500 more, and each new head began the wait afresh.
  A delivery is now tried every 50 ms while its caller may be waiting, and a new head counts the time since the take.
- **On crowded cores.** The same recorded run then had no failed request on six cores. On three crowded ones, 20 blocked swaps still outlasted their callers, whose second they half spend waiting.
  That half counted only the pauses, and not the tries, which there took 50 ms each. Now it counts both (`TestBlockedSwapsEndInTimeThoughEachTryIsSlow`). A cluster that is slow enough can still make any transfer outlast its caller.
- **What was left.** On 32 quiet cores, one recorded run after that had no failed request, and the next had one pair of blocked swaps. They settled 1.6 and 2.0 s after their take, just after a node was added, while one of their chains went through four views.
  The cause is not shown. By reading, each new head starts with no record of which goods are wanted, and one that takes a transfer up after 1.3 s begins its wait afresh.
- **The design was the fault.** A ring of waiting transfers was ended by a timeout, which took half of the callers' second even when all went well, and lived in one head's memory. Three mends had only adjusted how it was counted.
  Now the transfers have one order, by serial and then by chain, and a blocked one gives way at once if an older one is waiting for its goods. The youngest of a ring always has such a waiter.
  A new head learns that from the older one's next try, so it needs no history, and `heldBefore` is gone. So is the away chain's own half second by the transfer's age, which only couriers of format 7 needed.
  The older swap now ends as `DONE`, where both could end as `HELD`. `TestARingOfSwapsEndsThoughItsHeadsKeepMoving` replaces the courier every 200 ms.
- **Measured.** One run of the same recorded load, on four cores, then had no `INDOUBT` among 3,205 transfers, of which 288 ended as `HELD`. The old build also passed some runs, so that alone proves little.
- **Not chosen** (reasoned, not built). Looking in the away chain's outbox for a transfer that wants this one's goods needs no memory at all, but finds only rings of two. Passing the oldest waiter along the ring finds just the true rings,
  but changes the delivery's words, and takes a try for each member. The price of the chosen rule is a `HELD` up to half a second sooner for a transfer that is in a line of waiters and not in a ring.
