# One wrong clock ended the rentals that a chain sold just after a restart

Script: `core_lone_clock_sets_deadlines`. **Fixed.**

- **Found by** reading the code, after [core_restart_on_one_disk](core_restart_on_one_disk.md), and then shown on real processes.
- **How it showed.** Three or four nodes of five lost their power 1,500 writes before the rest, so the chain restarted on two disks or one. Its head's clock was a day behind. The rentals of an hour that it sold while the others caught up, 3 to 38 of them, were deleted as the third member joined.
- **Cause.** A head that has never had three clocks counted deadlines from its own, though the other nodes ran and were asking it for promises.
- **Fix.** In a view of one or two, each ask carries its sender's time of day. One within 10 s of the head's bears that out. Until then a write with a lifetime gets `TRYAGAIN`, for a lease after the view opens, or for good once an ask was further off (E1).
  An error of under 10 s is not noticed. Nor is any if no other node follows the chain within that lease: the head then hears just what it would as a sole survivor with a right clock, which must take writes.
- **Test.** The three stories of `internal/chain/testdata/expiry` about a restart on one or two disks.
- **Cost.** Such asks are 10 bytes longer, and an earlier release ignores that. A chain that restarts on one disk may refuse lifetimes for a second. If its only other clock is wrong, it refuses them until that is set right or a third node comes.
