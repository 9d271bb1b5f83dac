# One machine that booted two days behind stopped expiry

Scripts: `trades_one_wrong_clock_stops_expiry`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on the economy.
- **How it showed.** 15 s after it was set right, up to 32 of 32 chains still showed an ended rental, and waited for the operator.
- **Cause.** Nodes took the wrong time [as their first](trades_one_wrong_clock_deletes_rentals.md), and saw the right clocks as a jump.
- **Fix.** No node takes a minority's time, so none can pass it on: [Who votes](../clock-votes.md).
- **Test.** `TestAMachineHasOneVote` in `internal/protocol/timeofday`. The simulator has the story of shared clocks.
- **Cost.** A node that starts expires nothing until most of its peers' machines have answered.
