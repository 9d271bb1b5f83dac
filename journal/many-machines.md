# Cells on many machines

## The question, written before the run

On 32 cores, [1,000 nodes](thousand-nodes.md) are calm at rest and ride out the moment. But 100 nodes at only 4,000 operations a second each would need 43 cores, and [a full machine flatters them](cells.md#clients). Two things are left that one machine cannot show.

1. **Does the highest rate grow with the machines?** There all nodes share the same cores, so it cannot. Before cells it was 43% of linear, from 10 machines to 100. The aim is 90%, for clients that keep to a cell.
2. **Does the calm hold on a real network,** now that one message renews all the leases of a pair of nodes? On one machine, faults set off thousands of needless removals, which we blame on the shared cores. And only separate machines lose their unsynced writes in a power cut.

The smallest cluster that can be set beside that 43% has 96 nodes of one core: eight cells of twelve. Each cell gets three generators, and there are three managers and a recorder.
The machines' speeds differ up to twofold, so twelve of them are a poor baseline. The same 96 first run as eight clusters of twelve, and then as one.
Then come a machine's death, the moment and a power cut of all, under load and with a checked record.

## The highest rate

The build was `8ed87192`, with a later fix to the probes. The machines were virtual, on shared hosts, and their packets went through a tunnel in user space, on the node's one core. The least round trip was 3 ms.
Each generator had two cores, of which it used a third of one, and kept 1,024 operations open for its 800 players, with saves of 100 bytes. A run took 12 s. None had an error, and every ledger was correct.

| The same 96 machines | Operations a second, in each run | Of linear |
|---|---|--:|
| Eight clusters of twelve, at once | 862,603; 854,238; 838,134 | |
| One cluster, with clients that keep to a cell | 1,006,043; 1,014,510; 979,594 | **118%** |
| One cluster, with clients that only read in their zone | 516,263; 508,290 | **60%** |

The first of the eight did 108,700 alone, and 98,500 to 112,800 beside the others, so they did not hold each other back.

**More than linear was not expected, and the two layouts differ.** A new cluster with cells gives each node one run of chains with the same members. The managers' logs show 7 to 10 peers for a node, where twelve nodes in one cell have up to 11.
That is the likely cause, and was not tested. Repairs break the runs up: after the faults below, the same nodes had 11 peers, and the rate was not measured again. So we claim linear, and no more.
The rates are far outside the latency limits, as saturation is.

## Faults

Both runs destroyed one machine; killed one manager, cut four nodes off from all but the clients, and killed the leader at its first removals (8 of 160); and later cut the power of every node and manager for about 11 s.

**The first run had only the recorder's 5,000 requests a second, by our mistake.** We had allowed the generators 9 s to load, which took 17 to 34, so they quit, and we saw that only afterwards. The second had the peak.

| | The recorder alone | With 625,000 operations a second |
|---|---|---|
| Requests in the record, which kept every promise that a record can speak to | 1,108,693 | 738,989 |
| The generators' ledgers | | All 24 correct, for 94 million operations |
| From a manager's start until the 160 chains took a write: median, last | 1.8, 3.0 s | 2.0, **4.8 s** |
| From the start after the power cut until all 768 did: median, last | 3.6, 8.2 s | 6.5, **13.6 s** |
| Healthy nodes that were quarantined | 1, for 10 s | 1, for 3 s |

The recorder writes to a chain about once a second, so those times are upper bounds.

- **The peak was carried, but slowly:** reads took 15 ms at the median and 130 to 350 at p99, and writes 100 ms at the median. That is about two thirds of these machines' highest rate, and the slowest of them set the tail.
- **The death failed reads:** about 700 at once, and thousands more while its cell made the copies, with a p99 of up to 2 s. Its 40 chains were whole again in under 12 s. A cell that is this busy has no room to repair.
- In the moment, about 7% of reads failed. We did not sort those by cause. The four nodes that were cut off could still be reached, and many keys were being written.
- **After the power cut the leader took 6.2 s to issue all views,** and the last came 8.3 s after the start. Reads were still failing when the load ended, 15 s after it. So the 10 s that we had stated do not hold for machines that are short of CPU.
- **The calm nearly held.** Five saturated runs had no removal, and the faults set off no storm. But twice, 7 of a healthy node's 11 peers found it silent. The first one's log shows nothing, and we did not read the second's. A stall of the host would do that, and was not shown.

The machines were held for 18 minutes, or 46 core-hours.
