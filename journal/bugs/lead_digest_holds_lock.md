# A scrub made a replica wait for the disk under its lock

No script. **Fixed.**

- **Found by** the project's own documents.
- **How it showed.** Only in a test. On a slow disk, or amid the cut of a table, a scrub or `picket verify` would have kept a replica from renewing its lease.
- **Cause.** The entry that a digest waits for is followed by a write-back, and small entries are applied within the replica's event.
- **Fix.** Such an entry is applied aside, like a large one. A digest that is asked for in the very moment at which its entry is applied can still meet the lock.
- **Test.** `TestAnEntryThatADigestWaitsForIsNotAppliedUnderTheLock` in `internal/node`.
- **Cost.** One more uncontended lock for each Apply.
