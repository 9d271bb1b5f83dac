# After a merge, a new reader of a healthy cluster's feed dies with FELLOFF

Scripts: `tide_new_reader_falls_off_after_shrinking`. **Fixed.**

- **Found by** a tester of 9cf29fe5. 1039a87f caused it, and [two earlier fixes](audit_new_reader_falls_off_after_split.md) each mended one shape of it. `07516e4a` holds.
- **How it showed.** After `settings --chains` from 8 to 3, under steady writes, every `picket feed --once` ended with `FELLOFF`.
- **Cause.** A first page waited for every hand-over of a low epoch, and aged out behind that chain's backlog. Epochs rise only along a slot's way, so a move of a second ago may have a low one.
  Also, a search stopped short of a chain's last acquire. So a merge's target took that epoch for its first page's, and waited for its source's whole feed.
- **Fix.** A page passes over each acquire, and each release whose target has the acquire still ahead ([why that is safe](../feed-order.md)). What is left to wait for lies at the start of the feeds.
  The start of a last copy now stands for its acquire, as a last freeze does for its release.
- **Since.** The holds are gone, and their test with them: [`OLDEST` is resolved once](../feed-start.md), before the first page. `TestFollowAgainstAModel` in `client` covers that.
- **Cost.** A new reader searches the feeds to their last hand-overs, and no longer only to the first. The fifth part of a reply to `NEXTMOVE` names the other chain, and comes with `IN` too.
