# A script far within its limits freezes its head for seconds, so that node is thrown out of every chain that it is in

Scripts: `scripts_short_script_unseats_node`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `scripts`.
- **How it showed.** Promise (docs/design/architecture.md, Threads; docs/use/commands.md, Limits): no request delays another chain's leases,
  and during a long write "reads and other chains go on". Steps: 400,000 players join a lobby, which is a set, and all but one
  leave. The cluster rests. A script then looks at the lobby 300 times (about 20,000 of its 5 million steps). There is no fault.
  Expected: the script is answered, and no view changes. Comes: the head runs it under its lock, each look passes over all the
  removed members uncharged, and the managers remove that node from all four chains. --control has the players join and leave
  another set.
- **Cause.** By reading: `Reading.Fields` (store/read.go) passes over deleted rows and changes, and `collection.each`
  (command/gather.go) charges only for the live ones that it is given. So the run stays within `chain.EventBudget`, and never
  leaves the replica's lock. This was read in the code, not profiled. A TXN or an EXEC of as many reads should do the same; that
  was not tried.
- **Fix.** A listing charges the event's budget for the deleted changes and Pebble's tombstones that it passes over (`kv.ChargeTo`), so any such
  request leaves the replica's lock after its first listing. They count toward no limit: their number differs from node to node, and a verdict must not.
- **Test.** `TestAListingIsChargedForTheDeletedFieldsThatItPassesOver`, in internal/store.
- **Cost.** A few interface checks for each write, and a copy of the iterator's counters for each listing of a large key at the head.
- **The script was no quicker** for this. [A later fix](scripts_deleted_members_hold_chain.md) deals with that.
