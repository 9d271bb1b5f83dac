# A REQUIRE passed on a rental that had run out

Script: `known_due_fields`. **Fixed.**

- **Found by** the project's own documents, and then shown by independent testing.
- **How it showed.** More than 256 fields of one hash ran out together.
- **Cause.** A write cleared only the earliest 256, and then ran.
- **Fix.** A write clears the due fields that it names. If it depends on the whole hash, it clears all of them. If 1 MiB of effects is not enough for that, it logs those and starts again.
- **Test.** `TestAWriteSeesNoDueFieldHoweverMany` and `TestAHashWhoseFieldsAreAllDueLosesItsOwnDeadline` in `internal/command`.
- **Cost.** While more than about 8,000 small fields of a hash are due, a write such as DEL, or one with HLEN, waits for one entry for each 8,000. So does any write to it, if the key has a deadline of its own.
