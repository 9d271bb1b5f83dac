# While many chains were down, an archive fell off the feeds of the others

Scripts: `boards_archive_dies_while_chains_are_down`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on boards, the feed and backups.
- **How it showed.** An outage of 100 s of one node in four ended the archive for good.
- **Cause.** Chains are read four at a time, and each that was down kept its place for 40 attempts, or 35 s.
- **Fix.** After a missed cut the archive asks all members at once whether they answer a read, and reads only the chains that do. Amid a cut it does the same once it has given up on one chain. The managers' status would be cheaper, but they may be down too.
- **Test.** `TestAnArchiveReadsTheOtherChainsWhileManyAreDown` in `internal/tools/backup`.
- **Cost.** One question to each replica for each missed cut, and up to 5 s for each 128 silent chains.
