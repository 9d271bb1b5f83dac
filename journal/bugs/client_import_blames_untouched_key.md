# An interrupted import took keys that it had never written for half copied

Script: `client_import_blames_untouched_key`. **Fixed.**

- **Found by** independent testing of that fix, before it was released.
- **How it showed.** After Ctrl-C, the game made some of the missing keys. The next run added Redis's fields to half of them, and advised deleting the rest.
- **Cause.** The first fix of `known_import_resume_deletes` noted a part in the checkpoint, and only then saw the interruption.
- **Fix.** It looks first. A key whose first part was refused counts as in Picket already.
- **Test.** `TestAKeyOfWhichNothingWasWrittenIsNotPartial` in `internal/importer`.
- **Cost.** After a kill just before a first part, a key that a client has since made is left alone, but listed as half copied: nothing tells it from one whose first part a client has replaced (`TestAKeyThatMayHaveHadAPartIsListed`).
