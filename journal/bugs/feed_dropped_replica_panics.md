# A page of the feed could crash a node that had just dropped its replica

No script. **Fixed.**

- **Found by** reading the code. It was not shown on real processes, since the replica must go between two steps of one read.
- **How it showed.** In a test, `PICKET FEED` panicked with a nil pointer.
- **Cause.** `feedFrom` looked its replica up a second time, and did not check that there still was one.
- **Fix.** It answers `TRYAGAIN` if there is none, or asks another member.
- **Test.** `TestTheFeedOfAReplicaThatIsDroppedMeanwhileIsRefused` in `internal/server`.
