# A copy that was both in doubt and damaged never rejoined

Script: `disk_doubted_copy_damaged`. **Fixed.**

- **Found by** reading the code, and then shown on real processes.
- **How it showed.** A node missed a rebuild, and came back with a bad block in a table. It logged that its copy could not be set aside, and the chain stayed short.
- **Cause.** Setting a state aside (C7) stopped at damage. No peer could mend that, since a copy in doubt takes no entries, and so never reaches a peer's position.
- **Fix.** It goes on past the damage that is known. The file has a `lost-value`, `lost-fields` or `lost-keys` line in its place.
- **Test.** `TestADamagedStateIsSetAsideAsFarAsItCanBeRead` in `internal/store`.
- **Cost.** None.
