# The staging of `moment` hung if the managers' leader changed

Scripts: `TestDrillsCatchBrokenLeases`. **Fixed.** The test was wrong, and the product right.

- **Found by** CI, on a host whose cores stood still for 0.5 s.
- **How it showed.** The drill waited for new views until its patience ended.
- **Cause.** To withhold the maps, it held back all that any manager sent a node. So no node heard of a new leader, none reported to it, and it could issue no view.
- **Fix.** Such a lane now passes one thing: that a manager leads in a later term. With no election, it holds what it always did.
- **Test.** `TestAnUnnoticedCutPassesOnlyNewsOfAnElection`. With the leader frozen for 2.5 s as the maps were withheld, the drill's first act hung before, and passed after, with 77 chains half told.
