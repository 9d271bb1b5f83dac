# An open slot that a read met was forgotten, and the import deleted the migrated keys

Scripts: `sluice_open_slot_met_in_read_is_forgotten`. **Fixed.**

- **Found by** a new tester of [the check for migrated keys](weir_failover_amid_scale_out_deletes_keys.md).
- **How it showed.** The follower met a move. Within half a second the giver died and the receiver restarted. It deleted 50 wallets, and exited with 0.
- **Cause.** A read's error is wrapped in a type that hides its cause, so only a look's open slot was noted as a break. By reading, evictions were hidden too.
- **Fix.** At first, a look inside that type. Now [the read itself records it](hasp_move_met_in_read_is_forgotten.md).
- **Test.** `TestASignOfLossIsOnDiskAsSoonAsItIsMet` in `internal/tools/importer`. The script failed before, and holds.
- **Cost.** None.
