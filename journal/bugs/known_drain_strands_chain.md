# A drain stranded a chain whose data was on two running nodes

Scripts: `known_drain_strands_chain`. **Fixed.**

- **Found by** the project's own documents, and then shown by independent testing.
- **How it showed.** Four nodes died as the fifth was being replaced. The chain waited for an operator, though that node and its replacement both ran.
- **Cause.** The view that added the unproven newcomer also dropped the proven member. Likewise a member that was being moved to the end counted for nothing until that view opened.
- **Fix.** The newcomer joins first, and the member leaves once that view has opened. A moved member may carry the chain on, since nothing can have committed without it (V2).
- **Test.** The last two stories of `internal/protocol/plan/testdata/repair`. The simulator no longer excuses a chain that is stranded by a move, a joining or a replacement.
- **Cost.** One more view for each replica that is moved, in which the chain has one member too many. The counts of views in the planner's stories rose by that.
