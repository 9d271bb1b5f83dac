# A new reader can get a key's changes backwards

Script: `petrel_returning_member_reorders_feed`. **Fixed.** It is a wrong answer. `07516e4a` has it too.

- **Found by** a tester of the feed's fixes, in three runs of three.
- **How it showed.** A split aged out while one node of its source was stopped. That returned as distant readers started at `OLDEST`, and a counter went from 106 to 1, with no error.
  With constant reshapes, a retention of 4 s and no fault, 9 of 1,452 readers went backwards; those were not all traced.
- **Cause,** by reading. [The order of chains](../feed-order.md) rests on a feed's losing only its start. But `OLDEST` is the oldest entry of any member, and steps back when one with a longer feed joins.
  The target's reader has found no release by then, and the source's first page is from before it.
- **Last fix.** [`OLDEST` is resolved once](../feed-start.md), before the first page. A cursor never steps back.
- **Test.** `TestAStartNeverStepsBack` in `client`.
