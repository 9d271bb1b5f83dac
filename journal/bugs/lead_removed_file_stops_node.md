# A blob file or log segment that had been removed stopped the node later

Scripts: `lead_removed_file_stops_node`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on lead.
- **How it showed.** The node stopped when it came to remove or recycle the file itself.
- **Cause.** A missing file was an error there.
- **Fix.** It is passed over. What was in it is mended when it is read, as before.
- **Test.** `TestFilesThatAreGoneAlreadyNeedNoRemoving` in `internal/store`.
- **Cost.** None.
