# A tenant's feed never tells of an erasure whose last call deletes none of its keys

Scripts: `apps_tenant_feed_lacks_erasure`. **Open.**

- **Found by** a new tester of `07516e4a`, in the part on clients and connectors.
- **How it showed.** (a) a player with 2,100 permanent IDs takes two TAGERASEs. The analyst gets the first one's `DEL`, and never
  a `TAGERASE`. (b) The same for a player whose keys had expired or been deleted before. A full user gets both; with 100 IDs and
  live keys the analyst does too.
- **Cause.** By reading: `erase` (command/erase.go) takes keys first, and writes the Op that shows as TAGERASE only in the last
  call. `readableChanges` (command/feed.go) shows that Op only if the same entry has a readable change, or the pattern covers
  `{tag}*`. So any `t1:{p}` or `{p}:wallet`-only reader is hit.
- **Fix.** None has been built. To show an erasure to each reader whose patterns could match the tag would give a `t1:*` reader every
  other tenant's erased tags. Once a tag's keys have expired, nothing says whose they were, so a fix has to record that.
- **Test.** `test/known/apps_tenant_feed_lacks_erasure.py`, which is expected to fail.
