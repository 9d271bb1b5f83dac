# A fast UUIDv7 that was repeated at another price paid twice after a partial restore

Scripts: `sieve_fast_id_other_price_pays_twice`. **Fixed** from format 10.

- **Found by** a new tester of [the fix for fast IDs](tools_fast_id_pays_twice.md).
- **How it showed.** The payee had 50, and then 45 more. Before the loss, that repeat got `IDREUSED`.
- **Cause.** The away slot's row was named by the request's steps and the part's number too, so other steps missed it.
- **Fix.** A row is named by the ID, its owner, the slot and [the user's scope](anvil_fast_id_refuses_other_tenant.md). No two parts of a transfer have one slot.
- **Test.** `TestAFastIDPaysOnceThoughItsRepeatHasOtherSteps` in `internal/command`.
- **Cost.** None. A repeat that names a payee of another slot still pays that one, since no chain that is left knows the ID there.
- **Since replaced,** with its tests, and nothing is left of it. A blind spot [refuses every unknown ID](../lost-chains-together.md#no-clock-in-a-blind-spot) from its slots, so the away slot keeps no such row.
