# A split that did not fit started over without end

Scripts: `disk_split_without_room_never_ends`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on disks, and again in that on moves.
- **How it showed.** The copy filled the disks to their reserve, was dropped, and began again. At each turn every chain refused writes for seconds. Asking for the old number of chains changed nothing. Merges and automatic splits did the same.
- **Cause.** A move was judged once, when it was ordered, and with no look at the room.
- **Fix.** The managers [judge every move in every round](../judging-moves.md) (S10). It waits for room, and is called off if the room runs out or it is no longer wanted. Status names the node.
- **Test.** The four `TestS10` tests in `internal/protocol/plan`, and the simulator's story of moves with setbacks, with two mutants.
- **Cost.** A move needs its size free and as much again, up to 1 GiB, so one that would just have fitted now waits. The first move under a new leader waits up to 2 s for the chain's size.
- **What is left.** The estimate supposes that keys are spread evenly. A move that is far larger can still reach the reserve once before it is called off.
