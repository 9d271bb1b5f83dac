# A season's board of 150,000 players could not be frozen with RENAME or COPY

Scripts: `studio_board_too_large_to_rename`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `studio`.
- **How it showed.** The manual gives those "about 200,000 small members". A plain set of 150,000 was renamed, and a sorted set
  got `ERR request would write more than 8 MiB`.
- **Cause.** The scores and the pages of the ranking counted toward the 8 MiB, and take about 20 bytes for each member.
- **Fix.** A copy does not count them, up to 5 MiB in a request. What is undone gives its share back. So a sorted set of small members
  holds as many as a plain one. `07516e4a` already takes entries of 20 MiB, and restores chunks of 16, so no format changes.
- **Not chosen.** Naming a key once in an entry would halve it, but changes the format and every reader of entries. Sparing only the
  pages stops at about 175,000.
- **Test.** `TestABoardOfAsManyMembersAsASetCanBeRenamed` in `internal/command`. By hand, 220,000 members were renamed with a replica
  of `07516e4a`, and then beside a split, an archive and a reader of the feed. The replicas and the restore were equal.
- **Cost.** Such an entry may have 13 MiB, where 8 was the most. One of 220,000 members held its chain's writes for 0.5 s on three replicas.
