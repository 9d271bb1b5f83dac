# A machine that was declared lost kept its vote

Scripts: `dusk_retired_machine_keeps_its_vote`. **Fixed.**

- **Found by** a new tester of the fix that gave [each machine one vote](../clock-votes.md).
- **How it showed.** Three nodes moved from one machine to another by drain, stop and `node lost`. After a rolling restart nothing expired, though every clock was right.
- **Cause.** The least number of voters went by every machine in the map, which did not say who was lost. So the one live machine was one of two.
- **Fix.** The map names the lost nodes, and a machine that has no others is left out of that number. Counting only the machines that views name was rejected: views also drop right machines that are merely down.
- **Test.** `TestAMachineThatIsDeclaredLostHasNoVote` in `internal/protocol/timeofday`.
- **Cost.** One more field in the map. Under a leader of the earlier release it is absent, and lost machines count until they are forgotten.
