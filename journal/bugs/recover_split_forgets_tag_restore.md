# After a split, a transfer that `--tag` had listed was listed again as new

Scripts: `recover_split_forgets_tag_restore`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on backup and restore.
- **How it showed.** A gift within one chain, `restore --tag` of the giver, a split between the two, and a loss. The line had no `LOOK AGAIN`, so the operator compensated twice.
- **Cause.** A tag's restore reported its list only in other chains' logs, and a log does not move with a slot.
- **Fix.** A transfer within the tag's chain gets a row in both slots (`command/listing.go`), which moves as its trace does. To `07516e4a` the row is a trace with no words, which it copies and ignores. A head of that release stores none.
- **Test.** `TestASplitKeepsWhatAPlayersRestoreHasListed` in `internal/tools/backup`, for either player's chain.
- **Cost.** One more entry for each such slot in a tag's restore, and two small rows for each transfer, kept for `request-retention`.
