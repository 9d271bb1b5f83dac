# Clocks that jumped together deleted rentals for good

Script: `clocks_wrong_together`. **Fixed.**

- **Found by** the project's own documents.
- **How it showed.** All members' clocks were stepped two days ahead for a few seconds. Every deadline of those two days was gone.
- **Cause.** A chain believed the median of its clocks at once.
- **Fix.** Each member compares that median with its steady clock. After a jump ahead of over 10 s it deletes nothing by the new time, ends none of the feed, and logs an error.
  If the clocks come back, it goes on at once. The chain's time does follow the jump: were it held back, and the jump a correction, what is rented meanwhile would be cut short.

  The doubt has to end. Clocks that were right and are now a day ahead look the same as clocks that were a day behind and are now right, and in the second case
  rentals would never end. It lasts for the shortest of the jump, the time for which the old clock had held, and an hour, so setting the clocks just after a boot costs little.
  Clocks that are wrong from the start show no jump at all: nodes that start two days ahead see the same disks and clocks as nodes that have been off for two days.

  Independent testing of this fix (`core_doubted_clock_deletes_by_expireat`) showed that an `EXPIREAT` which had passed by the new time still deleted at once. It now gets TRYAGAIN too.

  Reading the code showed three more gaps, which are closed. A head that started after the jump deleted at once, though its mates doubted: they now [tell it](core_newcomer_believes_jump.md). A head of four that first heard two wrong clocks kept their time,
  and counted new rentals from it. Going by its own would be wrong just as often, so it refuses those until three clocks agree. And only the nodes' logs told of a doubt: status now does.
  A jump back is [doubted too](clocks_step_back_together.md).

  Two more ideas were weighed, and not built. The managers' clocks would be further votes, but a time server that misleads most nodes misleads them too. And the time of the log's last entry shows a long gap at a start,
  but so does every outage of that length, after which rentals that have really ended would be served for another hour.
- **Second fix.** With [one clock for each node](../time-of-day.md), a jump ahead of over an hour is believed only after `picket clock accept`. Clocks that are wrong when all nodes start remain, as shown above, and `docs/use/promises.md` assumes that they are not.
- **Third fix.** Steps of under 10 s were followed however fast they came, so 8 s each second took the time two hours ahead with no doubt.
  Such steps now have an allowance of a minute, which comes back at 1/64 of the time that passes. The rest add up to a jump.
  That alone failed its test: a jump kept the wait of its first size, 16 s, and was then believed at whatever size it had grown to. The wait now grows with it.
- **Cost.** After a jump that was right, expiry is late by as much, and writes to keys that are due get TRYAGAIN meanwhile. An answer to an ask has two more fields, which earlier releases ignore.
  A daemon that slews ahead by over a minute at its top rate makes expiry [up to 10 s late](mirror_creep_ends_lock_early.md), with short doubts.
- **Last fix.** [Only the operator moves time ahead](../operator-moves-time.md). A start can still be up to 15 minutes early.
- **Test.** `TestClocksThatGoWrongInAnOutageDeleteNothing` and `TestALongJumpAheadWaitsForTheOperator` in `test`, `TestNoJumpIsBelievedByWaiting` and `TestOnlyAShortOutageNeedsNoOperator` in `internal/protocol/timeofday`, and the simulator with its mutants of E1.
