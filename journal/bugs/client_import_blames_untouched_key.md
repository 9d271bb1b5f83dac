# An interrupted import took keys that it had never written for half copied

Script: `client_import_blames_untouched_key`. **Fixed.**

- **Found by** independent testing of that fix, before it was released.
- **How it showed.** After Ctrl-C, the game made some of the missing keys. The next run added Redis's fields to half of them, and advised deleting the rest.
- **Cause.** The first fix of `known_import_resume_deletes` noted a part in the checkpoint, and only then saw the interruption.
- **Fix.** It looks first. A key whose first part was refused counts as in Picket already. A kill can still come between the note and the part, so the note has the part's request ID, and the next run tries that ID to learn whether it ran.
- **Test.** `TestAKeyOfWhichNothingWasWrittenIsNotPartial` and `TestAFirstPartIsKnownByItsRequestID` in `internal/tools/importer`.
- **Cost.** If that ID has expired, or the kill came just after the part was refused, a key that a client has made is left alone, but listed as perhaps half copied (`TestAKeyThatMayHaveHadAPartIsListed`). The list says to keep what clients wrote.
