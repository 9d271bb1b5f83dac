# As a chain took writes again, a pipeline's last writes passed its first

Script: `redis_outage_reorders_pipeline`. **Fixed.**

- **Found by** independent testing of `24e875b`.
- **How it showed.** redis-py set one key to versions 1 to 20 as the managers' majority returned. The first few got TRYAGAIN, the rest were applied, and redis-py sent the first again by itself. Every reply was OK, and the key had version 6.
- **Cause.** Each write was refused or run by itself.
- **First fix.** A write's TRYAGAIN fences its lane at the head, and goes to every write behind it that has not run. If 512 bytes or more have come, the pipeline may have more parts,
  so the connection's writes on that slot are refused for a second too, or until the first one is sent again.

  A write could still pass one that was refused or turned away while it was between two nodes. A forwarded request now says that it is behind another, and the head runs none such after a refusal.

  That left a part of a pipeline that comes over a second late, or after a first part that is shorter than a packet. The node cannot tell that from a new request.
  Nor can it tell the client's retry from a part that comes after a break and starts with the very write that was refused. The second may also run out in a break between two parts of a later pipeline.
  And a pipeline that takes over five seconds outlasts the refusal: a shared connection that never pauses looks like an endless one, and must get its writes through some time.
- **Tried.** No limit in time at all: any refusal goes to all the slot's requests on that connection until the refused one is sent again. This script then holds, and so do those of
  [the read](redis_read_passes_refused_write.md), [the late write](redis_late_write_passes_refused_read.md) and [the transfer](redis_write_passes_waiting_transfer.md). But a caller who gives up, or retries on another connection of its pool, leaves the slot refused there for good,
  clean reads included. 29 tests of `internal/server` failed, both of order through changes among them.

  The shared cause is that the node cannot see whether a reply has been read. `SET k 1`, TRYAGAIN, a pause and `SET k 2` are the same bytes from a stalled pipeline, whose second write must be refused,
  and from a caller who has given the first up, whose second must run. To close the connection instead would have stock clients repeat the writes that were applied, and an error that they do not retry would not be TRYAGAIN.
- **Cost of that.** A busy connection may get TRYAGAIN on one slot for up to a second after its chain has recovered, and for as long as it keeps sending a write there that is refused.
  A link's notes have a new bit, which [earlier releases ignore](redis_old_head_reorders_pipeline.md).
- **Fix.** A refusal now starts with `UNAVAILABLE`, which no library sends again by itself, and `MOVED` stays for its connection. The guesses are gone ([why](../refusals.md)).
- **Test.** `TestNoLibrarySendsARefusedCommandAgain` in `test`, and `TestARefusalHasNoEffectAndIsForgotten` in `internal/server`, with `TestASlotStaysMovedUntilItIsThisNodesAgain`.
