# Three wrong clocks of seven won a start

Scripts: `trades_few_wrong_clocks_win_a_start`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on the economy.
- **How it showed.** They booted first, two days ahead, and 23 of 300 rentals went.
- **Cause.** A majority of the first view to open was enough.
- **Fix.** The machines of chains that have not opened count as silent: [Who votes](../clock-votes.md), which also says what is left where a node has few peers.
- **Test.** `TestChainsThatHaveNotOpenedCountAtAStart` and `TestClocksThatAreOutvotedElsewhereCarryNoJump` in `internal/protocol/timeofday`.
- **Cost.** A node that starts expires nothing until most of its peers' machines have answered.
