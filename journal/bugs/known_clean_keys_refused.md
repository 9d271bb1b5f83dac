# Clean keys were refused for a whole outage, after one wide write

Scripts: `known_clean_keys_refused`. **Fixed.**

- **Found by** the project's own documents, and then shown by independent testing.
- **How it showed.** The tail died with a write of 1,000 keys in flight, and the managers had no majority. Over half of all other keys got TRYAGAIN.
- **Cause.** The gate's dirty set has 512 places, and one that two dirty keys share matches every key. Only the tail could clear the doubt.
- **Fix.** While a mate is silent, a read that the gate holds back is checked against the keys of the entries themselves. Those are gathered once.
- **Test.** `TestOnlyTheKeysOfAWriteInDoubtAreRefused` in `internal/protocol/chain`. The `moment` drill no longer lets one chain refuse reads unexplained.
- **Cost.** Such reads take the replica's lock. Memory for the keys in doubt, while a mate is silent.
