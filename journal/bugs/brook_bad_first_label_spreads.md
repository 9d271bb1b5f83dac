# Damage at the start of one member's feed still spreads to every later replica

Scripts: `brook_bad_first_label_spreads`. **Fixed.**

- **Found by** a new tester of d874439c, which leaves this case.
- **Promise.** An entry is served for the whole retention, also after every replica has been replaced (I1, I14, F2).
- **How it showed.** One byte was flipped in the first label of the tail's feed index. The reader still got all 1,500 entries. After three drains, with the good members up, it got `FELLOFF` and none.
- **Cause.** `Chain.Send` begins at `c.find(0)`, the source's own first block, and asks the others only for later gaps. By the code, the same goes for a source whose feed is empty, or shorter for any other reason.
- **Runs.** Broken 2 of 2. The control held once. `07516e4a` has it too (1 of 1).
- **Fix.** `Send` begins after the last entry that has expired here, and takes a missing start for a gap like any other. A member that is asked
  now answers with the next entry that it has, and the nearest answer is used. So a gap whose first entry nobody has is filled in part too.
- **Test.** `TestACopyBeginsAtTheOldestEntryOfAnyMember` in `internal/store/feed`.
- **Cost.** A source whose feed was cut by size now asks the other members in each copy. Silent ones can delay that by 4 s in all. A member of `07516e4a` answers only for the very entry.
