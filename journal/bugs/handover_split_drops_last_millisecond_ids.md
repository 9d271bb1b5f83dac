# A split left some request IDs behind

Scripts: `handover_split_drops_last_millisecond_ids`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on recovery amid splits and merges.
- **How it showed.** 600 UUIDv7s with the highest time bought 1,076 swords, when they were repeated after a split.
- **Cause.** A copy ends its walk at a bound above the newest receipt, which was a time. No time is above the last millisecond, so the walk ended at its first bookmark in that one.
- **Fix.** The bound may now be the end of the whole space.
- **Test.** `TestAMoveTakesTheIDsOfEveryTime` in `internal/command`.
- **Cost.** None. IDs that an earlier split has dropped do not come back.
