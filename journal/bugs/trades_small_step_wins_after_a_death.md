# A clock that was 9 s ahead won once another machine had died

It had no script. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on the economy.
- **How it showed.** 156 of 300 rentals ended almost 9 s early.
- **Cause.** A step of under 10 s was followed by the median of the nodes that still answered.
- **Fix.** The time moves only as far as a majority of all voters bears out: [Who votes](../clock-votes.md).
- **Test.** `TestMachinesThatHaveDiedCountAgainstAStep` in `internal/protocol/timeofday`. The simulator has the story of shared clocks.
- **Cost.** With no majority, a node follows even a right step only by 1/64 of the time that passes.
