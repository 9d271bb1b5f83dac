# An erasure showed the player's refused transfers in the feed again

Scripts: `apps_erase_repeats_refused_transfer`. **Fixed.**

- **Found by** a new tester of `07516e4a`, in the part on clients and connectors.
- **How it showed.** The erasure's entry listed three old IDs as its requests, under the eraser's name.
- **Cause.** It rewrites those receipts without their evidence, and the feed finds requests by their receipts.
- **Fix.** The feed passes over all receipts before an erasure's tombstone. That mends stored entries too.
- **Test.** `TestAnErasureShowsOnlyItsOwnRequestInTheFeed` in `internal/command`.
- **Cost.** None.
