# One MULTI's changes rebuilt a key without its deadline

Script: `economy_feed_loses_deadline`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on economy.
- **How it showed.** `HINCRBY rides; HDEL trial; HINCRBY rides` showed as HDEL and then HSET. Replayed, the key went with its last member.
- **Cause.** An entry leaves out the Ops that it overwrote, so the addition that kept the key alive came after the removal.
- **Fix.** For a key that may have a deadline, the feed shows removals after additions, unless the key was really emptied or changed its type in between. That mends old entries too.
- **Test.** `TestTheFeedKeepsAKeyAliveWhileItsMembersAreReplaced` in `internal/command`.
- **Cost.** The feed goes through each entry once more.
