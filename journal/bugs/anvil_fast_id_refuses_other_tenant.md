# Two tenants that shared a tag and a fast UUIDv7 refused each other's transfers

Scripts: `anvil_fast_id_refuses_other_tenant`. **Fixed.**

- **Found by** a new tester of [the fix for repeats with other steps](sieve_fast_id_other_price_pays_twice.md), which caused it.
- **How it showed.** With no fault, the second got `IDEXPIRED`, or its sale said `DONE` and a further payee got nothing.
- **Cause.** Only the steps' digest had told tenants apart, and that fix took it out of the row's name.
- **Fix.** A delivery leaves two rows, for two ways in which W10 knows a repeat: the same steps, and the same scope.
- **Test.** `TestTenantsThatShareATagHaveTheirOwnFastIDs` in `internal/command`.
- **Cost.** A second hash and lookup for each delivery with a UUIDv7, and a second row if that is fast. That left [a case](tape_fast_id_other_user_pays_twice.md).
- **Since replaced,** with its tests, and nothing is left of it. A blind spot [refuses every unknown ID](../lost-chains-together.md#no-clock-in-a-blind-spot) from its slots, so the away slot keeps no such row.
