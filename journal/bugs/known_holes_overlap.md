# One bad bit on each node made undamaged keys unreadable for good

Scripts: `known_holes_overlap`. **Partly fixed.** The rest is a [limit](../../docs/use/promises.md#limits).

- **Found by** the project's own documents, and then shown by independent testing.
- **How it showed.** Five bits in small recent tables cost 5,000 wallets, none of whose bytes was damaged.
- **Cause.** Nothing said which keys a bad block had, so every key between its ends was given up, in all tables. A large key was given up whole for one block. And a hole was filled only as far as the first key that nobody had.
- **Fix.** From format 7 on, each table has a file that lists its keys, and a mark by which a cut reads the other tables without it. A bad block or index now costs its own keys, and at most one on either side. Of a large key it costs only those fields, and each peer supplies the fields that it has. Filling goes on past what nobody has.
  A table that is missing at a start, or cannot be opened then, costs only its own keys too: they become holes, and a table with only its deletions of ranges stands in for it until it is cut out. Its list must end in a seal, which has those.
  That covers the tables of a copy or an earlier cut, which all delete a range, and a bad block of such deletions that a start finds.
  From format 10 on, the list of a table of up to 48 MiB has a copy in `state.lists`. And a lost table no longer costs a key of which a newer table has a whole record.
  A chain's count of keys is in nearly every table, so until then any table lost on each node took that from them all.
  A review proposed to note which entries each table covers, and to take its keys from the feed. That was worked out and not built. The note is a further file too, so the same three losses defeat it.
  And it covers less: no table that a compaction made, none with a sweep's or a fill's rows, and none older than the feed.
  **What is left.** The copy is redundancy, and no proof. The whole span is given up if every copy of the list is lost too, or was never written, as before format 7. No fix is possible there: the table that had a newer value of a key, and the table that did not, leave the same disk.
  It is also given up for a lost table whose list `24e875b` wrote, or that a cut has split.
  And once a node's holes would take over 64 MiB, or a sixteenth of its spare room, since they are kept in memory and in one file. That is about a million short keys; see [disk_large_table_costs_span](disk_large_table_costs_span.md).
  And for a table that goes bad as a whole under a running node. A stand-in is unsafe there, because Pebble's caches would take its blocks for the old ones.
- **Test.** `TestATableThatIsLostWithItsListCostsOnlyTheKeysThatNeedIt`, `TestABadBlockCostsOnlyItsOwnKeys`, `TestATableThatCannotBeOpenedCostsOnlyItsOwnKeys`, `TestALostTableThatDeletesRangesCostsOnlyItsOwnKeys`, `TestALargeKeyIsMendedFromSeveralDamagedCopies`, `TestAKeyWithAGapCanBeEmptied` and `TestAKeyWithNoGoodCopyDoesNotCostThoseBehindIt` in `internal/store`. `TestRandomDamageOnEveryReplica` now reads the damaged tables itself, and fails if a store gives up a key whose bytes are good. Of a table that cannot be opened it excuses only the keys, or the bounds if it deletes ranges or holds the rows of large keys. `test/known/known_holes_overlap.py` held once the list had a copy. It now removes that too, and shows what is left.
- **Cost.** Each new table is read once more, and its list written and synced. That has not been measured. A start opens each table of records and IDs once more, and reads its deletions of ranges. Format 7. The copy doubles the room and the writing of those lists.
