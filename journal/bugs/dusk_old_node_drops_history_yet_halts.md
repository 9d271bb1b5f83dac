# A returning node of 07516e4a drops a gone chain's last true copy, and the heir stays halted under "both are kept"

Scripts: `dusk_old_node_drops_history_yet_halts`. **Open.**

- **Found by** a new tester of the fixes to clocks and to a chain's end.
- **How it showed.** As handover_true_disk_after_move, but the cluster is upgraded while the true machine is off, so it returns
  with the old program. It drops the copy, and sets nothing aside. 25 s later the heir is still halted. Status says "both are
  kept", and to wait for an aside file that cannot come.
- **Cause.** By reading: the old node reports Diverged once, and then runs its unchecked `Dissolve`, since the map says Gone.
  Nothing keeps it from that. It then still lists the chain in `Stored` (by the code: `cluster.found` never forgets a freed chain,
  in the new program too), so `isRival` keeps the stored rival.
- **Fix.** None has been tried yet.
- **Test.** `test/known/dusk_old_node_drops_history_yet_halts.py`, which is expected to fail.
