# One migrated key vouches for a slot that Redis has dropped, and the import deletes its keys

Scripts: `depot_one_migration_hides_dropped_slot`. **Open.**

- **Found by** a tester of [the proof of a source's history](cargo_takeover_beside_old_master_deletes_keys.md). `07516e4a` has it too.
- **How it shows.** While the follower is stopped, a master migrates one slot, and loses another to a bare `SETSLOT`, so Redis drops that one's keys. The follower deletes the only copy of 100 wallets, and exits with 0.
- **Cause.** `slotsOfIdleGivers` counts each master's calls of `MIGRATE`, so one call vouches for all of its lost slots. Redis does not say which slots they were for.
- **Fix.** None has been tried. It could doubt every moved slot of which no imported key has arrived.
