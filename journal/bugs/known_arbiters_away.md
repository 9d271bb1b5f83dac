# A chain with two live members waits for the arbiters, though every manager runs

Script: `known_arbiters_away`. **Open.**

- **Found by** the project's own documents, and then shown by independent testing of `283f004`.
- **How it showed.** Seven nodes of twelve lost power. A chain with all its data served nothing, and status said that it would go on once every manager answered, as they all did.
- **Cause.** With nine or more witnesses, a takeover must first bar most of them (V7), and the managers are no arbiters.
- **Fix.** None has been tried yet. A promise could also need a manager, as it does in small clusters.
- **Test.** The script, in `test/known`, which is expected to fail.
- **Cost.** None.
