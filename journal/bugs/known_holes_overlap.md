# One bad bit on each node made undamaged keys unreadable for good

Scripts: `known_holes_overlap`. **Partly fixed.**

- **Found by** the project's own documents, and then shown by independent testing.
- **How it showed.** Five bits in small recent tables cost 5,000 wallets, none of whose bytes was damaged.
- **Cause.** Nothing said which keys a bad block had, so every key between its ends was given up, in all tables. A large key was given up whole for one block. And a hole was filled only as far as the first key that nobody had.
- **Fix.** From format 7 on, each table has a file that lists its keys, and a mark by which a cut reads the other tables without it. A bad block or index now costs its own keys, and at most one on either side. Of a large key it costs only those fields, and each peer supplies the fields that it has. Filling goes on past what nobody has.
  **What is left.** The whole span is still given up if the table is missing, if its footer, properties or range deletions are bad, if its list is bad too, if it was written before format 7, or beyond 4,096 keys in one cut. A table that cannot be opened cannot be read past. A large key whose stub and first rows are both bad on a node is fetched whole, from one peer.
- **Test.** `TestABadBlockCostsOnlyItsOwnKeys`, `TestALargeKeyIsMendedFromSeveralDamagedCopies`, `TestAKeyWithAGapCanBeEmptied` and `TestAKeyWithNoGoodCopyDoesNotCostThoseBehindIt` in `internal/store`. `TestRandomDamageOnEveryReplica` now reads the damaged tables itself, and fails if a store gives up a key whose bytes are good. It still excuses a store with a table that cannot be opened. `test/known/known_holes_overlap.py` shows what is left.
- **Cost.** Each new table is read once more, and its list written and synced. That has not been measured. Format 7.
