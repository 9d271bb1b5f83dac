# An idle connection kept its last request

Script: `security_idle_connections_keep_requests`. **Fixed.**

- **Found by** independent testing of `283f004`, in its `security` part.
- **How it showed.** 1,600 idle connections that had each written 1 MiB held 1.7 GB.
- **Cause.** The reply queue's end, and the lists of due and blocked lanes, still pointed at the last call.
- **Fix.** They are cleared.
- **Test.** `TestAnIdleConnectionKeepsNoRequest` in `internal/server`.
- **Cost.** None.
