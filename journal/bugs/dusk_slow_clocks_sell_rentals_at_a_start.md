# A minority of slow clocks sold rentals at a start

Scripts: `dusk_slow_clocks_sell_rentals_at_a_start`. **Fixed.**

- **Found by** a new tester of the fix that gave [each machine one vote](../clock-votes.md).
- **How it showed.** Three machines of seven booted first, two days behind, and sold five rentals of a day. All were deleted within 10 s of the others' start.
- **Cause.** A node with no trusted time called the interval's end firm if the clocks heard so far agreed, however few they were.
- **Fix.** The end is unknown until a majority of the voters has been heard, since only that is sure to hold a right clock. Calling it contested would have sold the same rentals 30 s later.
- **Test.** `TestAMinoritySetsNoDeadlineAtAStart` in `internal/protocol/timeofday`.
- **Cost.** Until a node that has started hears a majority, or its time is accepted, it refuses lifetimes and writes that could see a deadline, even if all clocks are right.
