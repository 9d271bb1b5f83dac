# An import missed the keys of a slot that was being moved

Script: `client_import_open_slot`. **Fixed.**

- **Found by** independent testing of `283f004`, in its `client` part.
- **How it showed.** With a reshard in its first slot, the import exited with 0 and lacked the keys that had moved.
- **Cause.** It went by `CLUSTER SLOTS`, which shows neither an open slot nor a master with no slots.
- **Fix.** At its start and its end it fails if any master's `CLUSTER NODES` shows an open slot. The config epochs are part of the layout, so a slot that moves and comes back is noticed too.
- **Test.** `TestAnOpenSlotFailsTheImport` in `internal/tools/importer`.
- **Cost.** A cluster that is being resharded cannot be imported until that has ended.
