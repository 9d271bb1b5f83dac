# One wrong clock ended the rentals that a chain sold just after a restart

Script: `core_lone_clock_sets_deadlines`. **Fixed.**

- **Found by** reading the code, after [core_restart_on_one_disk](core_restart_on_one_disk.md), and then shown on real processes.
- **How it showed.** Three or four nodes of five lost their power 1,500 writes before the rest, so the chain restarted on two disks or one. Its head's clock was a day behind. The rentals of an hour that it sold while the others caught up, 3 to 38 of them, were deleted as the third member joined.
- **Cause.** A head that has never had three clocks counted deadlines from its own, though the other nodes ran and were asking it for promises.
- **Fix.** In a view of one or two, each ask carries its sender's time of day. One that is at most a lease ahead of the head's, or 10 s behind, bears that out. Until then a write with a lifetime gets `TRYAGAIN` (E1).

  The first version allowed 10 s either way, where two leases are promised, and went by its own clock if nobody had spoken within a lease. On real processes, a sole survivor that was a day behind then lost all 20 rentals that it had sold, once two new nodes joined.
  It cannot tell that from a right clock, so it now sells none. An ask that was long on its way still hides as much of an error.
- **Test.** The stories of `internal/protocol/chain/testdata/expiry` about a restart on one or two disks.
- **Cost.** Such asks are 10 bytes longer, and an earlier release ignores that. A chain that restarts on one or two disks refuses lifetimes until it has heard another node. If the only other clock is wrong, or is that of an earlier release, it refuses them until that is set right or a third node comes.
