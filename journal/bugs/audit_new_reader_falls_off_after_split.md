# After a split, a new reader of a healthy cluster's feed dies with FELLOFF

Scripts: `audit_new_reader_falls_off_after_split`. **Fixed.**

- **Found by** a new tester. 1039a87f caused it. `07516e4a` holds.
- **How it showed.** Chain 1 had split longer ago than the retention, and chain 0 split now, under steady writes. Each `picket feed` from `OLDEST` ended with `FELLOFF` (6 of 6).
- **Cause.** That of [the wait for a chain that is down](brook_down_chain_holds_all_feeds.md). A first page waited for chain 0's whole backlog before its hand-over,
  whose epoch was low, although no slot had come from there. The page's position aged out meanwhile.
- **Fix.** A page waits for no unrelated chain, and the tester's script then held. A variant whose chains all came from chain 0 still failed (3 of 3 readers).
  So an `OUT` that is a chain's last hand-over now names its last slot, and a chain that begins above that does not wait for it.
  That still failed for a related chain that had split twice within the retention, since its first `OUT` said nothing of the next.
  Now every `OUT` names its last slot and the cursor past it, and a reader that has no use for those slots searches on from there. An `IN` of an earlier epoch still holds the page, since such slots may have left again.
- **Since.** The holds are gone, and their test with them: [`OLDEST` is resolved once](../feed-start.md), before the first page. `TestFollowAgainstAModel` in `client` covers that.
- **Cost.** One more part in a reply to `NEXTMOVE`, and one more search for each hand-over that a reader passes over.
