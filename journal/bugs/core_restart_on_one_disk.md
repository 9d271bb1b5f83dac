# With min-replicas above 1, a power cut restarted a chain on one or two disks of five

No script. **Fixed.**

- **Found by** independent testing of the code before `4ee9624`, once, and then shown on real processes.
- **How it showed.** With `--min-replicas=2`, all nodes were killed while a write was in flight. If two disks had it, the chain took writes on those two until the others had joined, and by its head's clock alone.
  That clock was a day behind, and 53 rentals of an hour were deleted. If one disk had it, the write was read there. That disk was then lost, and the old value came back.
- **Cause.** C3 let only logs equal to the best follow it, since V2 wanted `min-replicas` proven members, and so could not have dropped a follower again.
- **Fix.** The others follow, as with `min-replicas` 1. V2 needs one proven member for the data. The rest it needs for the leases, and for that any member of C3's view will do, since all earlier views have stopped.
  If a follower is too far behind and too few would be left, C3 runs again, and leaves out the logs that lack that view's marker.
  A chain that has only one or two disks left, or had removed the others long before the power went, still restarts short, and [checks its clock](core_lone_clock_sets_deadlines.md).
- **Test.** The last four stories of `internal/protocol/plan/testdata/recovery`, and two mutants in the simulator.
- **Cost.** A chain whose best disk is cut off from all the others as it restarts serves no reads, where it served them from that disk. Followers on very old disks can cost a restart a second attempt.
