# Deleting a field made a node give up a whole large key, for one bad block

No script. **Fixed.**

- **Found by** reading the code.
- **How it showed.** Only in a test. Two stores each lacked other fields of one key. After a write that only deleted a field, neither could be mended.
- **Cause.** A write-back of deletes looks for a row that is left. It stopped at the first gap, and then made a hole of the key, with all its good rows.
- **Fix.** It looks behind the gaps too, and gives the key up only if no readable row is left.
- **Test.** `TestDeletingAFieldDoesNotCostThoseBehindAGap` in `internal/store`.
- **Cost.** None.
