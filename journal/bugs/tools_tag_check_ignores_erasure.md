# `restore --tag --check` says "would restore", with exit 0, for an erased player

Scripts: `tools_tag_check_ignores_erasure`. **Open.**

- **Found by** a new tester of `07516e4a`, in the part on the operator's tools.
- **How it showed.** `would restore 1 keys of {p}`, and then `it has been erased since`.
- **Cause.** By reading: only the head looks at the tombstone (`mayRestore`, command/restore.go), and `RestoreTag` (backup/tag.go)
  returns before that in a dry run.
- **Fix.** None has been tried yet.
- **Test.** `test/known/tools_tag_check_ignores_erasure.py`, which is expected to fail.
