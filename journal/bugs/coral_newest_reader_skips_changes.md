# A reader that starts at the newest change amid a move skips some of a key's changes

Scripts: `coral_newest_reader_skips_changes`. **Fixed.**

- **Found by** a tester of a864a0e2. `07516e4a` has it too.
- **How it showed.** `picket feed --from newest` started while it could not reach one node of three, and chains merged. Counters came as 51, 64 or as 66, 8, with no error, in 6 of 6 readers.
- **Cause.** `Cursors` took each chain's newest cursor by itself. A source's was from before the hand-over, and its target's, 2 s later, from after it. No page then named the hand-over.
- **Fix.** Once it has all cursors, `Cursors` asks `NEXTMOVE` of each, and takes again those with a hand-over ahead, until there is none.
  A release commits before its acquire, so that search finds every release whose acquire some cursor has passed.
  It also takes a cursor for each chain that was made meanwhile, since slots may have gone through one. The manual gives other readers the same step.
- **Test.** `TestNewestCursorsLeaveNoGapAcrossAMove` in `client`. The script holds, with and without its trigger.
- **Cost.** `Cursors(Newest)` sends a second request to each chain, and repeats those while hand-overs keep coming between the two.
