# After an old split, one chain that is down keeps a new reader from all the others

Scripts: `brook_down_chain_holds_all_feeds`. **Open.**

- **Found by** a new tester of 7a30e586, which caused it. The wait is recorded as that fix's cost. The silent skip is not.
- **Promise.** Programs that work with `07516e4a` keep working, and a reader gets no gap, or else an error (I1, R9). Whether `OLDEST` counts as a cursor for that is arguable.
- **How it showed.** Two chains split into four, and the splits aged out. With one chain down, `picket feed` gave no line of the three others, two of which never traded a slot with it.
  The outage outlasted the retention. The reader then gave each wallet's sixth coin, never the first five, and no error.
- **Cause.** A chain that has ever moved is never `whole` again once its start has aged, so `holdOf` waits for every chain, however old the move is. Its cursor stays `OLDEST`, which slides.
- **Fix.** Not tried. A chain need not be waited for if no slot can have come from it.
- **Runs.** Broken 2 of 2. The control held, and so did `07516e4a`, once each.
