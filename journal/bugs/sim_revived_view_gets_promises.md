# Witnesses gave a removed member a lease, after every manager had forgotten

No script. **Fixed.**

- **Found by** the simulator.
- **How it showed.** Seed 52947. An old disk had a view that had never committed, and whose number had since gone to another. It now committed, and a member that had been cut off got a lease for it just after the cut healed.
- **Cause.** That number was above the bar, and the witnesses went only by the bar, though they were members of a later view.
- **Fix.** A witness promises nothing to a node that a later view leaves out. The simulator was at first changed to avoid the case; a review found that the store could be mended, and that change was undone. Where no witness knows better, [the fork](known_managers_forget_fork.md) remains.
- **Test.** `TestAWitnessPromisesNothingToANodeThatItKnowsToBeRemoved` in `internal/net/control`, and the seed, which CI runs on 18 cores or more. The drill's mutant that forgets the bars now switches this off too, since it would hide that one.
- **Cost.** An ask names its node, which earlier releases ignore.
