# A drained machine keeps a vote that it can never cast

Scripts: `maps_drained_machine_stops_lifetimes`. **Fixed.**

- **Found by** a new tester of the mends to [the clocks' vote](../clock-votes.md).
- **Promise.** A restart needs no operator, and lifetimes are refused only until most of the peers' machines run (docs/use/expiry.md). A rolling restart fails no request (docs/run/deploy.md).
- **How it showed.** One machine of two was drained, and its nodes kept running. The other's three nodes were restarted in turn, and `status --wait` exited with 0 after each.
  Every clock was right. 35 s later every chain refused `SET EX`, and any write to a key with a deadline. Status said to start nodes, though all ran.
- **Cause.** `voters.update` leaves out only the lost machines (6667c9c9). Clocks are heard only from chain-mates, so a drained machine is a silent voter even while it runs.
  That had stopped expiry since d0449e98. Since 9f485e29 it also refuses those writes.
- **Runs.** `0675b329` failed 2 of 2, and the control held. `07516e4a` held, so this is new. `30b80fc0` took the writes, and reported that it expires nothing.
- **Fix.** The map names the drained nodes too. A machine that has only drained or lost nodes votes while a view names it, and no longer.
- **Test.** `TestADrainedMachineVotesOnlyWhileAViewNamesIt` in `internal/protocol/timeofday`.
- **Cost.** One more field in the map, which older nodes ignore. Under a leader of the earlier release it is absent, and drained machines count.
