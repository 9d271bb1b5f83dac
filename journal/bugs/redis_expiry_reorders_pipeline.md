# A write passed an earlier one that expiry had put off

Script: `redis_expiry_reorders_pipeline`. **Fixed.**

- **Found by** independent testing of the fix of `known_due_fields`.
- **How it showed.** 30,000 fields ran out together. A pipeline's DEL got TRYAGAIN, the HSET behind it was applied, and the client sent the DEL again by itself.
- **Cause.** The first fix of `known_due_fields` gave that TRYAGAIN as an ordinary reply, which holds back nothing behind it. No release had this.
- **Fix.** Such a write fences its lane, which starts again until the fields have gone. A write that has to wait for a third clock is refused together with all that is in its lane.
- **Test.** `TestNoWritePassesOneThatExpiryPutsOff` in `internal/server`.
- **Cost.** None.
