# In the region farthest from a chain's tail, some clean reads wait a round trip

**Open.** No answer was wrong. `bench/regions speed` shows it in some runs.

- **Who can meet it.** A cluster in three regions, at 25,000 writes a second.
- **How it shows.** Reads of a key that nobody writes had a p99 of 211 to 228 ms in `asia`, and 0.2 ms at the median. That was in two runs of four on a busy host, and in one of three on a quiet one. The other regions never showed it, and no view changed.
- **Cause.** Unknown. Three runs of `f119db84`, from before leases were renewed by pairs of nodes, did not show it. We first blamed the busy host, wrongly. A lease that lapses would do it, and so would a clean key that is taken for dirty.
- **What to do.** Allow a read one round trip between the regions.
