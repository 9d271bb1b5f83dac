# A fast UUIDv7 paid twice after a partial restore, if a user with other rules repeated it with other steps

Scripts: `latch_fast_id_fee_first_pays_twice` and `latch_fast_id_takes_stock_twice`. **Fixed** from format 10. By reading, `07516e4a` has both.

- **Found by** a new tester of [the fourth fix for fast IDs](tape_fast_id_other_user_pays_twice.md).
- **How it showed.** The repeat put a fee before its gift, and the payee was paid again. Or it changed a sale's price, and a second unit of stock went.
- **Cause.** Each of four fixes guessed at W10's rule by a row's name. The last named it by the part's first goods at home, and a part may have others first, or none.
- **Fix.** The away slot stores the facts, and applies the home's own function to them (`isSpentBy`). One row says that the steps have run under the ID.
  Another, for each use by the owner, has the user's scope. The rows have a kind of their own, so no reader takes one for a trace.
- **The trap.** W10 is not symmetric: a user with every key may follow a tenant under one ID, but not go before it. Deliveries overtake each other, so the plain
  rule refused the tenant's sound transfer with no fault. The row therefore has its serial, and a delivery that was overtaken is judged as the earlier of the two.
  That needs the later one's key names, which would outlast an erasure. The row has their hashes, which show the keys that both requests name.
- **Tests,** in `internal/command`; both fail on the old code. `TestTheAwaySlotKnowsARepeatOfAFastIDAsItsHomeWould` takes 625 pairs of orders, with the home as its judge:
  the second must run after a loss if and only if a whole home takes it. `TestADeliveryWithAFastIDMayOvertakeAnother` also fails without the serial.
  Both scripts hold, with and without `--control`.
- **Cost.** Not timed. Still two hashes and two lookups for each delivery with a UUIDv7, and two rows if it is fast. The second row grows by the scope, 14 bytes, and 8 for each key at home.
- **What is left,** by reasoning.
  - A repeat that names a slot which the first attempt never reached runs there, since no chain that is left knows the ID in that slot. No slot runs the ID twice.
  - If the lost home's delivery arrives after its repeat's, it is known only by the steps, the scope or a shared key. The inbox's floor (T6) nearly always stops it first.
  - A restore that posts an overtaken transfer anew hides that it was the earlier. If the later one's scope covers its keys, it is refused with `IDEXPIRED`, and refunded.
- **Since replaced,** with its tests, and nothing is left of it. A blind spot [refuses every unknown ID](../lost-chains-together.md#no-clock-in-a-blind-spot) from its slots, so the away slot keeps no such row.
