# A diverged copy was overwritten on an old map, or did not halt its chain since it was damaged

Scripts: `lead_stale_map_overwrites_diverged`, `known_damaged_copy_no_halt`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on lead, and the project's own documents.
- **How it showed.** The node with the only copy of 100 writes first heard a cut-off manager, whose map had it as a learner, and copied the chain over them. With one bad bit in its log it kept them, but the chain went on taking writes.
- **Cause.** Views spread between replicas, but gaps come only with the map. And only a replica reported a diverged copy, while a damaged log has no replica (D4).
- **Fix.** A replica that holds anything takes no entries or snapshot, and offers no log, until its map covers every restart up to its newest view (C7). The mending of a log likewise gives way to no log from a view beyond the map. A node reports where its damaged logs end, and one that ends in a gap halts its chain.
- **Test.** The fifth story of `internal/protocol/chain/testdata/copies`, `TestC5ADamagedLogThatEndsInAGapHaltsItsChain` in `internal/protocol/plan`, and the mutant "C7 overwrite nothing on an old map". The clause on mending has no test of its own.
- **Cost.** A learner waits for a newer map if every member has joined since its own. A damaged log halts its chain even if its last entries were only in flight.
