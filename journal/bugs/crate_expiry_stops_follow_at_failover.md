# An expiry during a planned failover stopped the follower

Scripts: `crate_expiry_stops_follow_at_failover`. **Fixed.**

- **Found by** a new tester of the fix that tightened the import's evidence (`1a867547`).
- **How it showed.** A replica with every write was promoted, and the old master became its replica 0.3 s later. Sessions ran out meanwhile. The import said that the source may have lost writes, and exited with 1. Picket lost nothing.
- **Cause.** The old master's own `DEL` for each expiry raises its offset past the point at which the replica left. `saveReached` saved that offset at the next compare, so `partedAt > then.Offset` failed. Before, only `confirm` saved it, and that fails on seeing two masters.
- **Runs.** Broken in 3 of 3. The control held. It held on `1a867547^` (2 of 2) and on `07516e4a`, so **that fix caused it**.
- **Fix.** A read saves the offset only if it brings more than deadlines account for. An heir repeats an expiry by itself.
- **Test.** `TestAnHeirMayLackAnExpiry` in `internal/tools/importer`.
- **Cost.** None. The look before each verdict still saves the offset, so a replica that was cut off may be refused for lacking only expiries.
