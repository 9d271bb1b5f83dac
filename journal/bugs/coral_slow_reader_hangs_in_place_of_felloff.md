# A slow reader of the feed hung where it should have got FELLOFF

Script: `coral_slow_reader_hangs_in_place_of_felloff`. **Fixed.** A fix had caused it: `07516e4a` holds.

- **Found by** a tester of the clients, on `a864a0e2`, in four runs of four. An earlier tester had left it as a lead.
- **How it showed.** After two rounds of splits, a slow `picket feed` fell off two chains. It went on with the others, showed no more of four, and gave no error.
- **Cause.** A held page takes an error in another chain's search for "not yet", since that chain's reader will report it. But that reader was held too, and a held reader read nothing.
- **Fix.** A held reader looks whether its own page is still in the feed: after 1 s, and then ever more seldom, down to twice a minute. It would have got the same `FELLOFF` once its wait had ended.
  To end on the search's error instead would also end readers that start at `OLDEST` and have lost nothing.
- **Since.** The holds are gone, and their test with them: [`OLDEST` is resolved once](../feed-start.md), before the first page. `TestFollowAgainstAModel` in `client` covers that.
- **Cost.** Those reads, of one entry each. The fix's tester had a reader take 45 to 57 s in place of 38, after 200 splits with entries of 3 MB; `07516e4a`'s took 93.
  To look only after a search has failed would spare that, and is untried.
