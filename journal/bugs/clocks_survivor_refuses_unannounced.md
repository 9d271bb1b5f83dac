# A restarted sole survivor refused rentals, and status did not say so

Script: `clocks_survivor_refuses_unannounced`. **Fixed.** No release had it.

- **Found by** a tester of [the fix for a lone clock](core_lone_clock_sets_deadlines.md), on real processes.
- **How it showed.** Every write with a lifetime got `TRYAGAIN`, which spoke of a deadline that the key did not have. Status called the chain writable.
- **Cause.** The refusal is meant, but only the head knew of it.
- **Fix.** After five leases the node reports it, and status names the way out. The error's text now fits every request that gets it.
- **Test.** The story "a sole survivor that has refused lifetimes" in `internal/protocol/chain/testdata/expiry`, and `TestALoneClockIsAProblem` in `internal/manager`.
- **Cost.** A node's report has one more field, which earlier releases ignore.
- **Since then.** Each node has [one clock](../time-of-day.md), in place of the replicas' own. Its rules are E1's, and the same stories run on it.
