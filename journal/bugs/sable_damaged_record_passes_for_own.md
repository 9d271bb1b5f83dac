# A manager with a damaged record took a copied folder for its own

Script: `sable_damaged_record_passes_for_own`. **Fixed.** It forked a chain. `07516e4a` has no such guard at all.

- **Found by** a tester of managers' folders, in three runs of three. The last fix's author had left it as a lead.
- **How it showed.** All three managers were restored from copies, and one's `origin.json` had a flipped bit. A node read an overwritten value, and took a write beside the true chain.
- **Cause.** If the record could not be read, the manager never said what its files were, and the zero value means its own.
- **Fix.** An unreadable record counts as that of a copy, as it does on a node.
- **Test.** `TestM11AFolderWithADamagedRecordCountsAsACopy`, seen to fail without the fix. The script holds, with and without `--control`.
- **Cost.** Such a manager counts as replaced until it has been vouched for.
