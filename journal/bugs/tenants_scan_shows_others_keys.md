# SCAN's cursors spelled out another tenant's keys

Scripts: `tenants_scan_shows_others_keys`. **Fixed, except for the count in a large chain.**

- **Found by** independent testing of `07516e4a`, in its part on users and tenants.
- **How it showed.** A tenant counted another's 301 keys, and spelled a voucher code out of a name in under 20 s.
- **Cause.** Hidden names were removed only after the page was made. So they counted toward `COUNT`, and what `MATCH` cost on them moved the cursor.
- **Fix.** The page, of `TAGSCAN` too, knows its user, even on another node. A hidden name takes no room and meets no pattern. A page must still be bounded, so it ends after 10,000 hidden keys, at a rounded cursor. Where a chain has that many, a tenant can still work out how many there are, and in which slots. Hiding that needs a cursor that is encrypted with a key of the cluster.
- **Test.** `TestATenantsCursorStopsAtNoHiddenKey` in `internal/server`, and `TestAScanAmongManyHiddenKeysShowsEachOtherOnce` in `internal/command`.
- **Cost.** A tenant's page may pass over 10,000 keys, whatever its `COUNT`.
