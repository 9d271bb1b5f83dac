# One legal TXN stopped its chain for good

Script: `redis_txn_many_tags`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on redis.
- **How it showed.** A TXN named 300,000 hash tags of one slot. Its entry had 44 MB, which no peer takes.
- **Cause.** Its ID was listed under each tag after the last check of its size, and the head logged whatever it was given.
- **Fix.** The list counts toward the 8 MiB. And the head logs no entry of over 20 MiB, whatever asks for one; the compiler checks that a message holds that. 
  Such an entry that `283f004` has left is only in its head's log, and a rolling upgrade ends the stall, since the chain goes on without that head. If all nodes are restarted at once it stays: stop that member, declare it lost, and start it once the chain takes writes.
- **Test.** `TestListingARequestIDCountsTowardTheLimit` in `internal/command`, and `TestTheHeadLogsNoEntryThatAPeerCannotTake` in `internal/protocol/chain`.
- **Cost.** None.
