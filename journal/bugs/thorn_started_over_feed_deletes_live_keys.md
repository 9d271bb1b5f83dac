# After a restore has started over, the feed deletes another chain's keys

Script: `thorn_started_over_feed_deletes_live_keys`. **Open.** The stored data is right. [A fix](winch_resumed_restore_skips_chunks.md) changed its form, and stays, since its bug lost data.

- **Found by** that fix's tester, in three runs of three.
- **How it showed.** A split's target returned between two runs of its source's restore. For 55 of its 102 keys, the feed from `OLDEST` had the new value, and then the source's old one and a `DEL`. Before the fix they ended on the old value.
- **Cause.** The first run's rows stay in the chain's feed, and so do the entries that remove them.
- **Not tried,** for lack of time to test a fix. Begin the chain's feed after the last entry of the start-over.
- **Test.** `test/known/thorn_started_over_feed_deletes_live_keys.py`, which is expected to fail.
