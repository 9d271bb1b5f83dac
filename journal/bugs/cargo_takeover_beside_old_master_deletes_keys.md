# A takeover beside the old master deleted keys

Scripts: `cargo_takeover_beside_old_master_deletes_keys`. **Fixed.**

- **Found by** a new tester of the operator's tools.
- **How it showed.** A cut-off replica was given `FAILOVER TAKEOVER` after its master had gained a slot, so both were masters. The follower deleted 100 wallets, and exited with 0.
- **Cause.** `df18ff37` took a parent that was still a master for proof that the promotion was old.
- **Fix.** A new master must never have been a replica, or have been seen as an empty master at the last look (`spares.go`). The same guess was made of a slot that is given away with `SETSLOT` alone, so a slot is now also doubted if its giver has migrated nothing.
- **Test.** `TestMovedSlotsAreDoubtedUnlessEveryMasterHasKeptAll`, whose case of the giver's old replica had asserted the guess, and `TestSlotsThatMovedWithoutTheirKeysAreDoubted`, in `internal/tools/importer`.
- **Cost.** Each look at a cluster asks its empty masters for `INFO`. A replica that is both reset and given slots between two looks needs `--same-source` under a writer.
