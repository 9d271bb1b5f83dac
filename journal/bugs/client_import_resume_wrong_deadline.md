# A resumed import gave a large key its old deadline back

Script: `client_import_resume_wrong_deadline`. **Fixed.**

- **Found by** independent testing of that fix, before it was released.
- **How it showed.** The deadline of a half-copied set was lifted, in Redis or in Picket. The next run exited with 0, and the set had it again.
- **Cause.** The first fix of `known_import_resume_deletes` compared only members.
- **Fix.** The checkpoint has the deadline that the import gave. If Picket's differs, the key is left as it is and listed. Otherwise it gets Redis's present one, or none.
- **Test.** `TestCarryingOnBringsNoDeadlineBack` in `internal/tools/importer`.
- **Cost.** None.
