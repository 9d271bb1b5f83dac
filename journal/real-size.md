# The brief at its real size

## The question, written before the run

[The last large run](where-time-goes.md) held three quarters of the brief's data, was of `e1856781`, and met no fault. The faults have only been met with
[small saves](forty-million.md) or [few players](twenty-one-machines.md). One machine holds a fiftieth of the data, so only many can show:

1. **With 40 million players and saves of real size, where does the time go now,** beside `e1856781` and the bare machines? Do the new commit and stepping aside help among hundreds of noisy machines?
2. **Does every answer stay right at that size and at the peak,** through the hot key, a dead machine, the managers' majority lost amid its repair, and a sick disk? What does each cost the clients?

Five copies are 10 TB, and a machine has about 25 GB of disk. So the smallest cluster that holds them, with room for a repair, has over 500 nodes. If fewer are to be had, those are filled.
One machine is looked at first, for its disk and its firewall. The whole script then runs on processes, and on three cells that are just as full.
