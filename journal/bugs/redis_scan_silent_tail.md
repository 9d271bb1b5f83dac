# One silent member stopped scans and the feed at every node outside its chain

Scripts: `redis_scan_silent_tail`, `record_silent_member_feed`. **Fixed.**

- **Found by** independent testing of `283f004`, in its `redis` part.
- **How it showed.** With no manager majority, `PICKET SCAN` and `PICKET FEED` got TRYAGAIN for the whole outage, though four members served them.
- **Cause.** The first member that was asked got the request's whole deadline.
- **Fix.** A member must answer a PING within a quarter of that time before it is asked for the page. One that does not is asked last for 5 s.
  Scans and the feed, `NEWEST` too, are reads of every key. So they are still refused in such an outage if a write was under way when the *tail* fell silent: no other member can tell whether that one has committed it, and shown it to a reader.
- **Test.** `TestAScanPassesASilentMember` in `internal/server`.
- **Cost.** One more round trip for each page that another node serves. Starting from `OLDEST` still needs every member, unless one has the whole feed, since a silent one may reach back further.
