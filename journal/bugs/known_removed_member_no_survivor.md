# A chain is reported lost while a member that had been removed runs and has every write

Scripts: `known_removed_member_no_survivor`. **No fix:** a [limit](../../docs/use/promises.md#limits).

- **Found by** the project's own documents, and then shown by independent testing.
- **How it showed.** A cut link cost one member its place, and it followed as a learner. The other four then lost their disks, and the chain stayed down.
- **Cause.** No write waits for a learner, so nothing shows that it has them all.
- **Fix.** None is possible without a wrong answer. Take two histories. In one, the four acknowledge nothing after the learner's last fetch. In the other, they acknowledge one more purchase, and then die. The learner, the managers and the four empty disks are the same in both, so a chain that restarts by itself in the first loses that purchase in the second. To make writes wait for the node is to keep it a member, and the cut link would then stop the chain. What was done: the copy is now never dropped (C7), and status and the runbook say how to start the chain from it on an operator's word.
- **If the four only die,** as the view that removes the fifth is issued, the chain waits for one of them, for the same reason: that view may have opened and taken a write. Status names `picket node lost`. The simulator excuses this for a member that was stopping or slow.
- **Test.** `test/known/known_removed_member_no_survivor.py` shows what is left. That the chain stays down is in `TestManagersThatRestartBesideStaleCopiesLoseNoWrite`.
- **Cost.** None.
