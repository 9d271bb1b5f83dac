# buy.py and buy.ts give "OK" as the balance of an order that the released example paid

Scripts: `tally_buy_repeats_released_order_wrongly`. **Fixed.**

- **Found by** a new tester of the fixes, in the part on clients and connectors.
- **Promise.** R16, and their comment: they return the coins that the order left, and another process can retry it.
- **How it showed.** The released example says "bought; 200 coins left", and the new one, for the same order, "bought; OK coins left". It is paid once.
- **Cause.** Their first two steps became one `SPEND`, under the same ID. `OUTCOME` gives the old steps' replies, and `replies[0]` is the `REQUIRE`'s.
- **Runs.** Broken in 2 of 2 at `86546d56`, and the control holds. It is the same on servers of `07516e4a`; the change to the examples caused it.
- **Fix.** They count from the end, which is right whatever conditions came first.
- **Test.** `TestExamplesRepeatAnOrderThatBeganWithACondition`.
- **Cost.** None.
