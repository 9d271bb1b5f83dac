# A drain put two replicas of every chain on one machine

Scripts: `identity_drain_shares_machine`. **Partly fixed.**

- **Found by** independent testing of `283f004`, in its part on identity.
- **How it showed.** Five machines ran two nodes each, and both of one were drained. Status said that all was well.
- **Cause.** The check before a drain counted nodes, and not machines.
- **Fix.** A drain is refused if it would take a cluster that has a machine for each replica below that. `init`, `settings --replicas` and a repair still settle for shared machines when there are too few, and status does not point that out.
- **Test.** `test/known/identity_drain_shares_machine.py` shows what is left. The last story of `internal/plan/testdata/repair`.
- **Cost.** Such a drain needs a node on another machine first.
