# `import --replace` deleted a key, and then left its replacement out

Script: `client_import_replace_destroys`. **Fixed.**

- **Found by** independent testing of `283f004`, in its `client` part.
- **How it showed.** A hash of 3,000 fields had a late one of over 1 MiB. Picket's own key was gone, and the report said only that Redis's could not be imported.
- **Cause.** The first TXN of a large key deleted the old one, before the rest had been read.
- **Fix.** A key is read and checked whole first. A large one is written over the old, and the members that Redis lacks are removed last. A key of another type has [a fix of its own](client_import_replace_other_type.md).
- **Test.** `TestReplaceDeletesNothingBeforeItsReplacementIsWhole` in `internal/tools/importer`.
- **Cost.** Memory for the largest key, from both sides. Keys of over 4 MiB are copied one at a time.
