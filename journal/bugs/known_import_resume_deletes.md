# A resumed import deleted a write to a half-copied key

Script: `known_import_resume_deletes`. **Fixed.**

- **Found by** the project's own documents, and then shown by independent testing of `283f004`.
- **How it showed.** An import was killed in a large hash, a client bought a field of it, and the next run exited with 0 without that field.
- **Cause.** The next run deleted every unfinished key, and copied it afresh.
- **Fix.** It now adds only the members that Picket lacks. The checkpoint counts those that were copied, so if a client has changed or removed one, the key stays as it is and is listed, with exit code 3.
- **Test.** `TestCarryingOnUndoesNoWriteToAPartialKey` in `internal/tools/importer`.
- **Cost.** A sync of the checkpoint for each thousand members. A half-copied key in which fields have expired is listed too, though nobody wrote to it.
