# A fast UUIDv7 paid twice after a partial restore, if another user repeated it at another price

Scripts: `tape_fast_id_other_user_pays_twice`. **Fixed** from format 10.

- **Found by** a new tester of [the fix for tenants' fast IDs](anvil_fast_id_refuses_other_tenant.md), which had opened it again.
- **How it showed.** One user paid 50. Another, with wider rules, repeated the ID with 45 after the loss, and the payee had 95.
- **Cause.** W10 knows a repeat in a third way: it names a key that the first user may write. The away slot's rows knew only the steps and the scope.
- **Fix.** The row for the steps is named by the home's key that the part's first goods touch. The same steps have that too, and no other tenant's can.
- **Not chosen.** One row that holds the scope could apply W10 itself. But many readers of those rows expect one value under the empty field.
- **Test.** `TestTenantsThatShareATagHaveTheirOwnFastIDs` in `internal/command`.
- **What was left.** [A repeat under other rules whose first goods differ](latch_fast_id_fee_first_pays_twice.md) was not known. Its fix has replaced these rows.
- **Since replaced,** with its tests, and nothing is left of it. A blind spot [refuses every unknown ID](../lost-chains-together.md#no-clock-in-a-blind-spot) from its slots, so the away slot keeps no such row.
