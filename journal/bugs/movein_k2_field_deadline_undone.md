# A change to a field's deadline was undone

Scripts: `movein_k2_field_deadline_undone`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on moving in and out.
- **How it showed.** An `HPERSIST` between the import's read and its TXN was lost.
- **Cause.** `REQUIRE` cannot read a field's deadline.
- **Fix.** An earlier step of the TXN deletes each field whose deadline has changed, so the check of its value refuses the whole TXN. That is `HPEXPIREAT 1 XX` for a field that had none, and otherwise a script.
- **Test.** `TestAWriteBetweenTheReadAndTheTxnIsNotUndone` in `internal/tools/importer`.
- **Cost.** The script needs format 9 and the right to `EVAL`. [Without those](carry_needs_new_rights.md), a deadline's removal is noticed, but not its move.
