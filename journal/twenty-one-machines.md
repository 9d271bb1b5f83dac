# The new commit and stepping aside, on 21 machines

## The question, written before the run

[The commit](commit-and-aside.md), [the schedule](schedule.md) and [stepping aside](stepping-aside.md) have only run on one machine. There all nodes share a clock, a disk and
their cores, a hop takes microseconds, and a node is only slow if a drill makes it so. On [21 machines](where-time-goes.md#the-peak-on-21-machines), `e1856781` took 30 µs an operation and 48 ms a write,
and one machine's stalls held writes for 13.7 s. Only separate machines can show:

1. Is the CPU for an operation halved, and the typical write?
2. Are both p99s halved, and does any write take over 1.5 s?
3. Do nodes step aside among real noisy machines? How often, and rightly? Does it help, or flap?

The aims are stated for 21 nodes, so that is the smallest cluster that answers. The machines differ from day to day, so both builds take turns on the same ones, three times each.
The last pair also meets a capped disk, a slow link and a killed process.
