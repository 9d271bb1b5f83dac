# One flipped bit in a node's history halted every chain

Scripts: `core_history_bit_halts_cluster`. **Fixed.**

- **Found by** further independent testing of `283f004`, in its part on core.
- **How it showed.** The node told the leader of a timeline that never was, which raised M4's alarm.
- **Cause.** `history.json` had no checksum. Nor had `notes.json` and `recollection.json`.
- **Fix.** All three have one. A file that fails it is treated like one that does not parse.
- **Test.** `TestNoFlippedBitChangesWhatAProcessRemembers` in `internal/net/control`.
- **Cost.** Format: 32 bytes of white space after the JSON, which earlier releases ignore. A file that they wrote is unchecked until it is next written.
