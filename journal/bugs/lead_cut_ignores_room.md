# Cutting out a bad table can fill a nearly full disk

Script: `lead_cut_ignores_room`. **Open.**

- **Found by** reading the code. It was then shown with 600 MB of tables and 450 MB free, which is within the reserve. With the reserve intact it should take about 2 GB of tables, and that has not been run.
- **How it showed.** The node stopped for lack of room, and did so again at each start. Its chains go on without it, and nothing is lost.
- **Cause.** A cut writes anew all that lies within the table's bounds, before it frees any. A table that has just been flushed can lie across all chains. The reserve allows for a rewrite of only 1 GiB.
- **Fix.** None. A cut in steps is unsafe: Pebble takes a bad block at a step's end for the end of the table, and drops keys in silence. To wait for room would hold up every write-back. Give the node more room, or replace it.
- **Test.** `test/known/lead_cut_ignores_room.py`.
- **Cost.** None.
