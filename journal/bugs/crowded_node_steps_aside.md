# On a crowded machine, a sound node stepped aside while it caught up

Scripts: `TestABurstOfWorkOnACrowdedMachineIsNotLateness`. **Fixed.**

- **Found by** running a test of restarts on two cores, beside busy loops.
- **How it showed.** A node that had just restarted was quarantined for a slow disk, or said that it kept pausing.
- **Cause.** Its syncs and timers waited for cores, as did its peers'. But it had more to do, and so took five to nine times as long.
- **Fix.** A1's least delays grow with the time for which the peers wait for cores ([the figures](../stepping-aside.md#waiting-for-a-core)).
- **Cost.** On such a machine a true stall is told later: after 100 ms at the least, where every node waits 2.5 s a second.
