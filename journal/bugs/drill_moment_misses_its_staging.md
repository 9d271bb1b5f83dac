# On starved cores, the drill `moment` can miss its own staging

Scripts: the drill `moment --chains 128 --min-replicas 2`. **Open.** It fails only now and then.

- **Found by** CI, on `e22092cd`, while the hypervisor took 3.1 of the drill's 8 cores.
- **How it showed.** The drill waited two minutes for new views, and gave up. Every promise held in its record.
- **Cause,** from the logs. `beginHalfTold` blocks all that the managers send until they have issued the views. A node hangs up after 2 s without a word, which is 1.25 to 2 s
  after the block, and cannot connect again through it. Here the leader had issued 6 views when the nodes began to hang up, so it never got the other reports.
- **Fix.** None has been tried, and the drill is unchanged. Its staging should keep only the maps from the nodes, as `fault.Deafness` does between nodes, and leave their streams alive.
- **Test.** None that is expected to fail.
