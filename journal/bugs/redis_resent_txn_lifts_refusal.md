# A TXN that was sent again ended a refusal amid a packet

Script: `redis_resent_txn_lifts_refusal`. **Fixed.**

- **Found by** a developer, in reading the code.
- **How it showed.** Just after a TXN had got TRYAGAIN, one packet had `SET level 1`, that TXN and `SET level 2`. The replies were TRYAGAIN, OK and OK, and the client's retry left level 1.
- **Cause.** [A plain write's repeat](redis_repeat_lifts_refusal.md) had to follow a break in the input, but a TXN's counted anywhere.
- **Fix.** If any other write has been refused, the TXN is refused once more, and the refusal ends at the next break.
- **Cost.** One more retry on a slot that several callers share. If the node never catches up with their connection, it waits five to ten seconds, as for plain writes.
- **Since then.** That fix and its cost are gone: a refusal now has [a word that no library sends again](../refusals.md).
- **Test.** `TestNoLibrarySendsARefusedCommandAgain` in `test`, and `TestARefusalHasNoEffectAndIsForgotten` in `internal/server`.
