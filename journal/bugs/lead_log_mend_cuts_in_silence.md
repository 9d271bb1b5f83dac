# Mending a log cut the entries behind a damaged one in silence

No script. **Fixed.**

- **Found by** reading the code.
- **How it showed.** In a test: one entry is damaged, and the other members lack it since they are on old disks. The readable entries after it went without a trace.
- **Cause.** D4 takes an entry that a member lacks for one that never committed, and did not set aside what it cut, as C7 does.
- **Fix.** Readable entries that no other log reaches go to `aside/` first, and status names the file.
- **Test.** `TestEntriesThatAreCutWithADamagedOneAreSetAside` in `internal/store`.
- **Cost.** Writes that were only in flight behind a damaged entry are reported too.
