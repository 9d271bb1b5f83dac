# Each open export of many keys keeps 20 MB

No script. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `strain`.
- **How it showed.** 100 slow readers of a tag of 40,000 keys took a node to about 2,000 MB.
- **Cause.** A stream's claim went by its request's keys, and an export names none. It kept every name, and its reading kept a
  source for each.
- **Fix.** An export claims its names. A reading keeps at most 1,024 of the keys that it has from fixed tables, which would show
  them the same again.
- **Test.** `TestAReadingOfManyKeysKeepsFewAndShowsOneInstant`, `TestAStreamClaimsTheResultThatItKeeps`, and 300 such readers in
  `TestNoKindOfRequestTakesANodePastItsCacheAndAGigabyte`.
- **Cost.** Large exports take turns. A request of over 1,024 keys that comes back to one reads it from the tables again.
