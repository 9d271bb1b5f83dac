# A lost table of over 4,096 keys cost all the keys between them

Script: `disk_large_table_costs_span`. **Fixed,** up to about a million keys on a node.

- **Found by** the fix for [known_holes_overlap](known_holes_overlap.md), which left it open.
- **How it showed.** Each of five nodes lost one of two tables of 10,000 keys. Wallets that were sound on all five were unreadable for good.
- **Cause.** A cut made at most 4,096 holes of one key, and then one wide hole. More were too slow: each was fetched and filled alone, and every miss looked through them all.
- **Fix.** One question names up to 4,096 such holes, and the peer says which of them it lacks too. They are filled in one batch, with no deletions of ranges. Holes are searched by halves, and saved once for all the chains of a round.
  The limit is now the size of the node's holes: 64 MiB, and a sixteenth of its spare room.
  This needs no new format. An earlier release ignores the list in the question and supplies the span around it, of which the asker takes what it needs.
- **Test.** `TestALargeTableCostsOnlyItsOwnKeys` and `TestKeysThatAreAskedForTogetherComeFromWhoeverHasThem` in `internal/store`. The script also holds with tables of 250,000 keys.
- **Cost.** One node that has lost a table of 320,000 keys in 64 chains takes 2 s longer to start, and is whole after 6.6 s in place of 3.8. With most of that table's blocks bad, the cut takes 61 s in place of 54, and it is whole after 63 s in place of 77.
  A million holes should take about 200 MB of memory, and as much disk. A node that is rolled back with that many still open fills them one by one, which can take hours.
