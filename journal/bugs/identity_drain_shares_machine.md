# A drain put two replicas of every chain on one machine

Scripts: `identity_drain_shares_machine`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on identity.
- **How it showed.** Five machines ran two nodes each, and both of one were drained. Status said that all was well.
- **Cause.** The check before a drain counted nodes, and not machines.
- **Fix.** A drain is refused if it would take a cluster that has a machine for each replica below that. `init`, `settings --replicas` and a repair still settle for shared machines when there are too few, and status now says so. That is a problem if the nodes on record have enough machines. In a cluster that never had, it is a note, so that `status --wait` still ends there.
- **Test.** `TestReplicasThatShareAMachineAreNamed` in `internal/manager`, and the story of five machines in `internal/protocol/plan/testdata/repair`.
- **Cost.** Such a drain needs a node on another machine first. After one of five machines is lost, status exits with a problem until there is another, or its nodes are forgotten.
