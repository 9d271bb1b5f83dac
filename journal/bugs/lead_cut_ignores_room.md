# Cutting out a bad table can fill a nearly full disk

No script. **Open.**

- **Found by** reading the code. It has not been seen, since it takes several gigabytes of tables.
- **How it would show.** The node stops for lack of room, and does so again whenever it meets that table. Its chains go on without it, and nothing is lost.
- **Cause.** A cut writes anew all that lies within the table's bounds, before it frees any. A table that has just been flushed can lie across all chains. The reserve allows for a rewrite of only 1 GiB.
- **Fix.** None. A cut in steps is unsafe: Pebble takes a bad block at a step's end for the end of the table, and drops keys in silence. To wait for room would hold up every write-back. Give the node more room, or replace it.
- **Test.** None.
- **Cost.** None.
