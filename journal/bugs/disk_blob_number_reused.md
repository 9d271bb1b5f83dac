# A lost blob file's number was used again

Scripts: `disk_blob_number_reused`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on disk.
- **How it showed.** After two starts, old references led into a new file: other players' saves, or a panic.
- **Cause.** Only the list of files kept the next number above a lost one, and the first start wrote the list without it.
- **Fix.** Every checkpoint in the tables has the next number, and so has the note beside them. It is thus as new as the references are, whatever else is lost or old. Numbers now start at 2³⁰, above any that an earlier release could have forgotten. A missing file stays listed until a count finds no reference to it.
- **Test.** `TestALostBlobFilesNumberIsNotUsedAgain` in `internal/store`. `TestASweepSparesWhatIsBeingReadOrReceived` took the first file's number to be 0, and now looks it up.
- **Cost.** Four more bytes in a checkpoint, which earlier releases ignore.
