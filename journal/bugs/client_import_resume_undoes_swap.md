# A resumed import brought back a member that a client had swapped for another

Scripts: `client_import_resume_undoes_swap`. **Fixed.**

- **Found by** independent testing of `4ee9624`.
- **How it showed.** A client removed a member of a half-copied set, and added one that Redis had too. The next run exited with 0, and the removed one was back.
- **Cause.** The checkpoint had only the count of the members that were copied, which the swap left as it was.
- **Fix.** It also has the sum of their names' hashes. A key that does not match stays as it is, and is listed.
- **Test.** `TestCarryingOnUndoesNoSwapOfMembers` in `internal/tools/importer`.
- **Cost.** None. A checkpoint of an earlier release has no sums, and is judged by its count.
