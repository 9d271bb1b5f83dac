# SCAN's cursors spelled out another tenant's keys

Scripts: `tenants_scan_shows_others_keys`. **Fixed,** the count in a large chain by a refusal.

- **Found by** independent testing of `07516e4a`, in its part on users and tenants.
- **How it showed.** A tenant counted another's 301 keys, and spelled a voucher code out of a name in under 20 s.
- **Cause.** Hidden names were removed only after the page was made. So they counted toward `COUNT`, and what `MATCH` cost on them moved the cursor.
- **Fix.** The page, of `TAGSCAN` too, knows its user, even on another node. A hidden name takes no room and meets no pattern. A page must still be bounded, so it ends after 10,000 hidden keys, at a rounded cursor. Where a chain has that many, a tenant can still work out how many there are, and in which slots.
- **Why the count stays.** An encrypted cursor would not hide it, since the number of pages tells it. Nor would pages that end at random, or by the clock: many tours give the mean, and even one unbounded page gives it by its time.
  Keys are in the order of their slots and hashes, so every scan must pass over the others' keys. Only an index for each pattern would spare that, at a price for every write.
- **Second fix.** A tenant gets `SCAN`, `KEYS`, `RANDOMKEY` and `PICKET SCAN` only if its rules grant them by name: `TestATenantScansOnlyIfThatIsGrantedByName`.
- **Test.** `TestATenantsCursorStopsAtNoHiddenKey` in `internal/server`, and `TestAScanAmongManyHiddenKeysShowsEachOtherOnce` in `internal/command`.
- **Cost.** A tenant's page may pass over 10,000 keys, whatever its `COUNT`.
