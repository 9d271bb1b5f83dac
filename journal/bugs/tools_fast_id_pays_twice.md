# A UUIDv7 from a fast clock paid twice after a partial restore

Scripts: `tools_fast_id_pays_twice`. **Fixed** from format 10.

- **Found by** a reader of the documents, and then shown on real processes.
- **How it showed.** A gift had an ID from a clock that was 50 s fast. Its home chain was restored with `--partial` while the payee's was down. A repeat paid the payee again.
- **Cause.** A restore refuses the UUIDv7s from before its own time, and a blind spot lets all later ones pass. Nothing bounds how far ahead an ID may be.
- **Fix.** The only record that outlives the home is in the away slot. A delivery whose ID is later than its take leaves a row there, until the horizon passes the ID. A second delivery of that ID is refused with `IDEXPIRED`, and the home is refunded. Any other ID is older than each later restore.
- **Rejected,** by reasoning. A margin on the restore's time refuses every sound client for that long, and bounds nothing. To refuse IDs that are ahead breaks released clients with fast clocks. To answer the repeat with `DONE` would make the transfer whole, but charge twice a player whom the operator had already put right.
- **Test.** `TestAFastIDPaysOnceThoughItsHomeHasLostIt` and `TestOnlyAFastIDCostsARow` in `internal/command`.
- **Cost.** Not timed. Each delivery with a UUIDv7 takes two SHA-256s and two lookups among the newest IDs. One from a fast clock also writes 72 bytes.
- **What is left.** A transfer that was delivered before `picket upgrade` has no such row. If a sale's seller was lost with the home, a repeat runs that half again, and a payee who was paid is not paid twice; the home keeps that share.
- **Since replaced,** with its tests, and nothing is left of it. A blind spot [refuses every unknown ID](../lost-chains-together.md#no-clock-in-a-blind-spot) from its slots, so the away slot keeps no such row.
