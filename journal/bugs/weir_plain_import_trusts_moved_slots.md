# A plain import went on with a cluster that had dropped a slot

Scripts: `weir_plain_import_trusts_moved_slots`. **Fixed.**

- **Found by** a tester of [the rule for moved slots](sieve_running_follower_deletes_dropped_slot.md), which missed it.
- **How it showed.** Between two runs a bare `SETSLOT` dropped 5,000 wallets. The second run exited with 0, and said nothing of those that Picket lacked.
- **Cause.** Only the follower applied the rule.
- **Fix.** A plain import records the same look, and both use one `takesForSame`.
- **Test.** `TestAPlainImportDoesNotGoOnPastADroppedSlot` in `internal/tools/importer`.
- **Cost.** After a reshard, a source with fewer keys than before needs `--same-source`.
