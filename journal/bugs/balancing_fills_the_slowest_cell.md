# While cells fill at different speeds, balancing fills the slowest

**Open,** with no script. The managers even out the cells' disks. [During a large load](../where-time-goes.md#what-failed) they moved chains to the cell that was behind, whose own players were still to come.
Two cells moved 187 replicas, and the copies and their garbage filled two disks, whose chains then refused writes. A large import would probably meet this too.
