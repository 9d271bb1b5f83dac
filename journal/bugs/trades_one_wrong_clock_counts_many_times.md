# One machine's wrong clock had many votes, and deleted rentals

Scripts: `trades_one_wrong_clock_counts_many_times`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on the economy.
- **How it showed.** One machine of three, with four nodes each, went 50 minutes ahead. 15 of 300 rentals with 29 minutes left were deleted.
- **Cause.** Each peer node had a vote, and four of one head's seven clocks were that machine's.
- **Fix.** A machine has one vote: [Who votes](../clock-votes.md).
- **Test.** `TestAMachineHasOneVote` in `internal/protocol/timeofday`. The simulator has the story of shared clocks.
- **Cost.** A node counts its voters again at each new map.
