# After an old split, one chain that is down keeps a new reader from all the others

Scripts: `brook_down_chain_holds_all_feeds`. **Fixed.**

- **Found by** a new tester of 7a30e586, which caused it. The wait is recorded as that fix's cost. The silent skip is not.
- **Promise.** Programs that work with `07516e4a` keep working, and a reader gets no gap, or else an error (I1, R9). Whether `OLDEST` counts as a cursor for that is arguable.
- **How it showed.** Two chains split into four, and the splits aged out. With one chain down, `picket feed` gave no line of the three others, two of which never traded a slot with it.
  The outage outlasted the retention. The reader then gave each wallet's sixth coin, never the first five, and no error.
- **Cause.** A chain that has ever moved is never `whole` again once its start has aged, so `holdOf` waits for every chain, however old the move is. Its cursor stays `OLDEST`, which slides.
- **Fix.** Once a page from `OLDEST` has had to wait, `Follow` reads it again from the position that the word stood for, so ageing gives `FELLOFF`.
  That position is not saved, so a reader that restarts amid the wait starts from `OLDEST` anew.
  And a page no longer waits for a chain from which no slot can have come. A chain keeps its first slot for life, so the map alone tells (`UnrelatedTo`),
  once it has heard of the chain's last hand-over. `NEXTMOVE` passes that on.
  A page still waits for the lower chains that were split from the same first chain, and for a merged chain that still has a feed. While one is down, nobody can say that its feed has no older change.
- **Since.** [`OLDEST` is resolved once](../feed-start.md), before the first page. The silent skip stays fixed (`TestOldestCursorsOutlastTheirEntriesButNotAnArrival`). The wait is back, as that design's cost: a new reader needs an answer from every chain.
- **Cost.** After a split or merge, a new reader whose page waits for another chain's backlog can also get `FELLOFF`, with no chain down.
- **Runs.** Broken 2 of 2. The control held, and so did `07516e4a`, once each.
