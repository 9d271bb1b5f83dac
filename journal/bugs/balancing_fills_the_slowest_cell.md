# While cells fill at different speeds, balancing fills the slowest

**Open,** with no script. The managers even out the cells' disks. [During a large load](../where-time-goes.md#what-failed) they moved chains to the cell that was behind, whose own players were still to come.
Two cells moved 187 replicas, and the copies and their garbage filled two disks, whose chains then refused writes. A large import would probably meet this too.

**No small rule mends it** (reasoned). The obvious one is that a cell which is growing fast takes no chains. But the managers see the same figures when a cell grows slowly because its chains are small,
and then only those moves keep the other cell from filling: `TestDisksFillTogetherAcrossCells` is that case. To wait until a disk is 70% full would make the same moves later, with less room for their garbage.
The managers would have to know that a cell's writers are being held back, which no node reports.
