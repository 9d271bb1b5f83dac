# Saves kept the Go client on a dead connection for up to a minute

Scripts: `client_saves_keep_silent_link`. **Fixed.**

- **Found by** independent testing of `24e875b`.
- **How it showed.** The client's packets to a healthy head were lost while it wrote saves of 100 KB. Every purchase there failed for 44 s.
- **Cause.** The fix for [slow uplinks](client_slow_uplink.md) added time for every large request in the queue, so the limit grew faster than the silence.
- **Fix.** Only the largest counts, since each is answered before the next is needed. On Linux none counts once the kernel has had no acknowledgement for 2 s.
- **Test.** `TestSavesThatQueueUpDoNotKeepASilentLink` in `client`. The kernel's part is shown only by the script.
- **Cost.** None.
