# Cells on many machines

## The question, written before the run

On 32 cores, [1,000 nodes](thousand-nodes.md) are calm at rest and ride out the moment. But 100 nodes at only 4,000 operations a second each would need 43 cores, and [a full machine flatters them](cells.md#clients). Two things are left that one machine cannot show.

1. **Does the highest rate grow with the machines?** There all nodes share the same cores, so it cannot. Before cells it was 43% of linear, from 10 machines to 100. The aim is 90%, for clients that keep to a cell.
2. **Does the calm hold on a real network,** now that one message renews all the leases of a pair of nodes? On one machine, faults set off thousands of needless removals, which we blame on the shared cores. And only separate machines lose their unsynced writes in a power cut.

The smallest cluster that can be set beside that 43% has 96 nodes of one core: eight cells of twelve. Each cell gets three generators, and there are three managers and a recorder.
The machines' speeds differ up to twofold, so twelve of them are a poor baseline. The same 96 first run as eight clusters of twelve, and then as one.
Then come a machine's death, the moment and a power cut of all, under load and with a checked record.
