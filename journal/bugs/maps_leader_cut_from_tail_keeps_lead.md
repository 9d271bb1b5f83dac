# A leader that is cut off from one tail keeps the lead

Scripts: `maps_leader_cut_from_tail_keeps_lead`. **Fixed.**

- **Found by** a new tester of the fix for [a cut-off head](atlas_leader_cut_from_head_keeps_lead.md).
- **Promise.** A move starts once both of its chains are whole (docs/run/growing.md, and status), and the best-connected manager leads (M7).
- **How it showed.** With only the link between the leader and a tail cut, a split never began, and a drain of another member never ended. Status called the chain whole, and the tail not reporting.
- **Cause.** `untroubled` needs every member's own word, but 30b80fc0 made only a missing head a reason to hand over.
- **Runs.** `0675b329` failed 2 of 2, and the control held. With the head cut off instead, the lead moved and both ended. `07516e4a` fails too.
- **Fix.** Any member that the leader has not heard for a while is a reason to hand over, as before only to a manager that hears more nodes.
- **Test.** `TestM7ALeaderThatMissesAnyOneMemberHandsOver` in `internal/protocol/plan`.
- **Cost.** One change of leader for such a cut, even if no move waits. If every manager misses some member, moves still wait.
