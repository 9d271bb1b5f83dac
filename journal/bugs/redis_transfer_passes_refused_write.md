# A TRANSFER passed the refused write before it

Script: `redis_transfer_passes_refused_write`. **Fixed.**

- **Found by** a tester of `74c8987`.
- **How it showed.** A top-up got TRYAGAIN, and the gift behind it was refused for good, for lack of coins.
- **Cause.** Transfers were left out of refusals altogether, though only their arrivals keep no order.
- **Fix.** They are refused, and refuse others, like any write. [One that waits for a refund](redis_write_passes_waiting_transfer.md) is the exception.
- **Cost.** Transfers now share a slot's second of refusals.
- **Since then.** That fix and its cost are gone: a refusal now has [a word that no library sends again](../refusals.md).
- **Test.** `TestNoLibrarySendsARefusedCommandAgain` in `test`, and `TestARefusalHasNoEffectAndIsForgotten` in `internal/server`.
