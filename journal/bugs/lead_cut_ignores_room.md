# Cutting out a bad table can fill a nearly full disk

Script: `lead_cut_ignores_room`. **Fixed** for tables of small keys and of request IDs. The rest is a [limit](../../docs/use/promises.md#limits).

- **Found by** reading the code. It was then shown with 600 MB of tables and 450 MB free, which is within the reserve. With the reserve intact it should take about 2 GB of tables, and that has not been run.
- **How it showed.** The node stopped for lack of room, and did so again at each start. Its chains go on without it, and nothing is lost.
- **Cause.** A cut writes anew all that lies within the table's bounds, before it frees any. A table that has just been flushed can lie across all chains. The reserve allows for a rewrite of only 1 GiB.
- **Fix.** If the cut does not fit, the node notes the table and stops once. Its next start writes that file again without its bad blocks, whose keys become holes ([the options](../lineage.md#three-smaller-faults-of-damage)).
  A table that stands in for one that cannot be opened is no longer cut out while there is no room.
  **What is left.** A table of large keys' rows, one that an earlier cut has split, and one with a bad index still need room for the cut. Give the node more room, or replace it.
- **Test.** `TestABadTableIsPatchedIfThereIsNoRoomToCutItOut` in `internal/store`.
- **Cost.** One restart for each such table. Until a compaction takes it, the patched table has no list of keys.
