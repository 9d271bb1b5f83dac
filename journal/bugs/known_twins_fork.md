# A chain forks if all its members run twice

Scripts: `known_twins_fork`. **Partly fixed.** The rest is an assumption in docs/use/promises.md.

- **Found by** the project's own documents, which assume that a name has one process, and then shown with the script.
- **How it showed.** All five members were cut off from the managers, and each was started again elsewhere on a copy of its folder. The chain went on from the copies, while the first five served its old values.
- **Cause.** The managers take a new process of a name for proof that the last has stopped.
- **Two histories.** The first five see no manager and each other, just as in a manager outage, where promise 4 has them serve. The managers see silence and then five moved disks, just as after a move to new machines, where the chain must restart with no operator. Neither side can act without breaking the promise of the history that looks the same.
- **What held.** One, three and four twins among five nodes gave no old value: members are known by incarnation, and the first ones lost their leases. By the code, three might keep theirs through the witnesses of a large cluster, if they lose the managers first and their chain-mates just as the twins start. That was not shown.
- **Fix.** Rule I9 gives up the second promise where it is rarest: if every member reports from another `--machine`, the chain waits for `picket node moved`. A stop in order needs no consent, and nor do moves one at a time.
  At first that meant a stop which the leader had heard. An independent test then stopped everything with SIGTERM and started it on new machines, as Kubernetes does with a new pool, and every chain waited. So did they after a mere change of leader.
  Now the node stores its incarnations in `farewell.json` as it ends, and reports them from a new machine. A copy's word is as good: those have ended, and if the original has served since, the view names others.
  At first one ended member was enough, as if it had stayed put. A review saw that the other four can then keep their leases through the arbiters (L5), so the chain restarted beside them where it had waited.
  Now all must have ended, or more than a lease may lack: three of five.
  With `restart-from=most`, three copies were enough to pass the rule by: the two that had yet to start had not moved, and C8 did without them. On real processes the copies took a write after 5.4 s, while the first five served the old value and took a write of their own.
  Now the nodes that C8 does without do not count as having stayed put, and the same run waited for `picket node moved`.
  Keeping the stop with the managers' state would not have done, since they may stop first.
  We did not count a new *address* as a move: pods and leases of addresses change at an ordinary power cut, which would then need an operator.
  The mark is kept with the managers' state, so a new leader waits too. The simulator has no twins, so the rule has no mutant there.
- **Second fix.** A node now [sees that its folder is a copy](../copied-folders.md), with no `--machine`. If it also reports from another address, it counts as moved.
  The script's copies then took no write in 40 s. And where one or two members have stayed put, the first processes of the rest could hold leases by L5, so the restart now bars the arbiters first.
- **Left.** An exact copy of a device, with the same machine ID and `--machine`, which the script now stages: the two histories above hold for it. Also copies with the same `--machine` that advertise
  the same address, or name all managers otherwise. By the code, and not shown: first processes that hold leases by a raised `min-replicas`, while one member has stayed put.
- **Test.** `TestI9CopiesAtOtherAddressesWaitForConsent` and `TestI9BarsTheArbitersIfMostMembersMayRunTwice` in `internal/protocol/plan`, and `TestACopiedFolderCountsAsRestoredUntilItHasRejoined` in `internal/node`.
  `TestI9AChainWhoseMembersHaveAllChangedMachineWaitsForConsent` and `TestI9HoldsForARestartFromMostDisks` in `internal/protocol/plan`, and `TestAChainThatMayRunTwiceWaitsForTheOperator` and `TestAClusterThatWasShutDownStartsOnNewMachinesByItself` in `test`. The script, in `test/known`, shows what is left.
- **Cost.** If all of a chain's nodes crash and their disks come back on other machines, or as copies at other addresses, it needs one command.
