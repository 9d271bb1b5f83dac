# A slow commit was held against the learners that it named

Scripts: none; `TestFollowerBehindTheNodesRaisesNoAlarm` showed it [on a stalled disk](../noise.md#a-stalled-disk-in-ci). **Fixed.** `e1856781` has the same code. No answer was wrong.

- **How it showed.** A drain moved two of six replicas, and then nothing for the test's last 15 s, though a manager led and could commit again.
- **Cause.** A learner has ten leases to get somewhere, counted from the round that chose it. If that round took as long to commit, the next gave up on every learner that had yet to answer.
  Such a node is given no move for 80 leases. A new leader waits ten leases in any case, so only one that kept its place did this.
- **Fix.** A commit of five leases or more starts that wait again, as an election does.
- **Measured.** Real managers, a lease of 500 ms, that commit held for 5.5 s, and nodes that take 30 ms over a map. The drain ended 40.4 to 40.9 s after the hold, and now 0.5 to 1.4 s (five runs each).
  That CI met this very fault is reasoned: its log has the same signs, but no line says that a learner was given up.
- **Cost.** While commits stay that slow, a learner that really gets nowhere keeps its place.
- **Test.** `TestASlowCommitIsNotHeldAgainstALearner`, in the planner. No test has the manager's call, and the simulator does not make it.
- **A wrong guess.** We first stalled both followers for 12 s. That deposed the leader, and the drain ended at once.
