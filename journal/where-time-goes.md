# Where the time goes

## The question, written before the run

Every run so far has had its data in memory, or nearly: at most 40 GB, a fiftieth of the brief's 2 TB. One machine of 32 cores cannot hold more, so two things are left
that only many machines can show.

1. **With all 40 million players and saves of real size, where does the time go?** Five copies are 10 TB. Most saves must then come from a disk, and most players are idle to
   any cache. How far are starting, loading, the peak and reading everything back from what the same machines can do bare?
2. **What makes the last machines last,** when there are hundreds of them, and every write waits for five?

The machines to be had hold about 24 GB each. Less a node's reserve, log and feed, that leaves about 19 GB, so the smallest cluster that holds the data with a tenth to spare
has 600 nodes: 50 cells of twelve, with one core each, and a generator for each cell. Two cells are tried first, just as full.
