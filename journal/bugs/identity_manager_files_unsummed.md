# A flipped bit in a manager's small files was believed

Scripts: none. **Fixed.**

- **Found by** reading the code.
- **How it showed.** In a test that flips each bit. The hint in `applied` could name a later entry, which the manager would apply at its start though it had never committed. `manager.json` could give a lower format, and let an earlier release in.
- **Cause.** Neither had a checksum.
- **Fix.** Both have. A damaged hint is passed over, and a damaged label stops the start and says what to do.
- **Test.** `TestNoFlippedBitInAManagersSmallFilesIsBelieved` in `internal/manager`.
- **Cost.** None. Earlier releases read both as before, and what they wrote goes unchecked for one start.
