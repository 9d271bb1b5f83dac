# `restore --tag --check` said "would restore" for an erased player

Scripts: `tools_tag_check_ignores_erasure`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on the operator's tools.
- **How it showed.** `would restore 1 keys of {p}` with exit code 0, and then `it has been erased since`.
- **Cause.** Only the head looked at the tombstone, in the entry that restores.
- **Fix.** The command first asks the head the same question, with or without `--check`. If the head is too old to know it, the command goes by the logs that it has read.
- **Test.** `TestACheckSaysThatAnErasedPlayerCannotBeRestored` in `internal/tools/backup`.
- **Cost.** One request. `--check` now needs the player's chain to be up, even with `--partial`.
