# A script that lists many deleted members holds its chain's writes for seconds

Scripts: `scripts_deleted_members_hold_chain`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `scripts`.
- **How it showed.** One script looped on a set from which 50,000 members had been removed. It, and another client's write of
  another key, waited 4 to 18 s in three runs. The manual gives a script about 0.2 s.
- **Cause.** A listing passes over deleted rows until a compaction drops them, and they cost no steps.
- **Fix.** Steps cannot count those rows: their number differs from node to node, and a verdict must not. So a reading remembers the
  runs of deleted entries that it has met (`engine.Emptied`), and leaps over them from then on. It shows one instant, so what it
  remembers stays true. It starts once one listing has passed over 256, and notes up to 4,096 runs of 16 or more.
- **Tried.** With this in the tables alone, the write still waited 6.7 s: the script's deletions were in the chain's delta in memory.
  With both layers it waited under 0.1 s.
- **Test.** `TestAReadingPassesOverARunOfDeletedRowsOnlyAFewTimes`, in internal/store.
- **Cost.** Two copies of the iterator's counters for each listing of a large key from the tables.
- **What remains.** Each request still passes over a run two or three times. Shorter runs, and further ones, are passed over each
  time, but the live members between them cost steps.
