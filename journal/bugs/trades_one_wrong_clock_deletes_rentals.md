# One wrong clock deleted rentals after a power cut

Scripts: `trades_one_wrong_clock_deletes_rentals`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on the economy.
- **How it showed.** One machine of three booted two days ahead, and 102 to 108 of 300 rentals went.
- **Cause.** A node trusted the first three clocks that it heard, of which two were one machine's. Its peers then inherited that time unchecked.
- **Fix.** A first time, or an inherited one, needs a majority of machines: [Who votes](../clock-votes.md).
- **Test.** `TestAMachineHasOneVote` and `TestOnePeersTimeIsNotInheritedAlone` in `internal/protocol/timeofday`. The simulator has the story of shared clocks.
- **Cost.** A node that starts expires nothing until most of its peers' machines have answered.
