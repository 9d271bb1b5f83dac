# A tenant's feed never tells of an erasure whose last call deletes none of its keys

Scripts: `apps_tenant_feed_lacks_erasure`. **Fixed,** in the end by a refusal.

- **Found by** a new tester of `07516e4a`, in the part on clients and connectors.
- **How it showed.** (a) a player with 2,100 permanent IDs takes two TAGERASEs. The analyst gets the first one's `DEL`, and never
  a `TAGERASE`. (b) The same for a player whose keys had expired or been deleted before. A full user gets both; with 100 IDs and
  live keys the analyst does too.
- **Cause.** By reading: `erase` (command/erase.go) takes keys first, and writes the Op that shows as TAGERASE only in the last
  call. `readableChanges` (command/feed.go) shows that Op only if the same entry has a readable change, or the pattern covers
  `{tag}*`. So any `t1:{p}` or `{p}:wallet`-only reader is hit.
- **First fix,** since removed. (a) Each call of an erasure writes a tombstone. A tenant is now shown `TAGERASE` for every such entry that removes a key which it may read,
  so it may be told more than once. That needs no new format, and holds for entries that are already in the feed.
- **What that left.** (b) Once a tag's keys have gone, nothing says whose they were. Three ways were weighed, and none was built, since each is a leak of its own.
  To show an erasure to each reader whose patterns could match would give a `t1:*` reader every other tenant's erased tags. A hash of the tag would too, since tags can be guessed.
  To record each key's name as it expires or is deleted would keep those names for good. Receipts know only the writer's patterns, and only for TXNs.
  The tenant does get the `DEL` of each key.
- **Why no rule in the feed can mend (b).** Take two histories: in one `t1:{p}` is set and expires, and in the other `t2:{p}`. Once the feed has aged, the chain's state is the same in both.
  The reader of `t1:*` must be told of the erasure in the first, and must not be in the second. So a fix has to keep a row, for good, for each tag that has ever had a key: for every session and lock too.
  Noting the scopes of the tag's permanent receipts in the erasure's entry would satisfy the script, but no tenant that uses plain commands or UUIDv7s, so it was not built.
- **Fix.** [The feed is refused](../libraries.md#tenants) unless the tenant's patterns say which tags are its own, as `~{t1:*` does. It gets every erasure of those.
- **Test.** `TestATenantGetsTheFeedOnlyIfItsPatternsSayWhichTagsAreItsOwn` in `internal/command/acl`, `TestATenantIsToldOfAnErasureOfSeveralCalls` in `internal/command`,
  and `TestRulesHoldOnEveryPath` in `internal/server`.
