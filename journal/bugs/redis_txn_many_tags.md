# One legal TXN stopped its chain for good

Script: `redis_txn_many_tags`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on redis.
- **How it showed.** A TXN named 300,000 hash tags of one slot. Its entry had 44 MB, which no peer takes.
- **Cause.** Its ID was listed under each tag after the last check of its size, and the head logged whatever it was given.
- **Fix.** The list counts toward the 8 MiB. And the head logs no entry of over 20 MiB, whatever asks for one; the compiler checks that a message holds that. A chain whose log has such an entry already is not mended by this.
- **Test.** `TestListingARequestIDCountsTowardTheLimit` in `internal/command`, and `TestTheHeadLogsNoEntryThatAPeerCannotTake` in `internal/chain`.
- **Cost.** None.
