# An import made a full Redis evict keys

Scripts: `movein_item21_import_evicts_keys`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on moving in and out.
- **How it showed.** At 99.5% of `maxmemory`, over 30 keys ended in neither store, with exit code 0.
- **Cause.** Replies count toward `maxmemory`, and hundreds were asked for at once. Nothing looked at evictions.
- **Fix.** A source that may evict is asked only for what fits its free memory, and is refused with under 2 MiB. Any eviction fails the import, and is never copied as a deletion.
- **Test.** `TestReadingEvictsNoKey`, `TestAnEvictedKeyStaysInPicket` in `internal/tools/importer`.
- **Cost.** About a fifth more time from such a source, in one local run; its reads take turns, so distance costs more. A cache that is always full needs more room first. Sizes are estimates.
