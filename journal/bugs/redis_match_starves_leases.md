# One slow MATCH got a healthy node thrown out of its chains

Script: `redis_match_starves_leases`. **Fixed.**

- **Found by** independent testing of `283f004`, in its `redis` part.
- **How it showed.** An EXEC with an SSCAN of a 1 KiB pattern held its replica's lock for seconds, and the node was quarantined.
- **Cause.** Matching was charged to no budget, though it can take the pattern's length times the name's. Nor was parsing a float that is out of range.
- **Fix.** A match counts its steps. They are charged to the write's budget, and end the page as bytes do, in all four scans. The float is charged too.
- **Test.** `TestASlowPatternEndsItsPageAndSpendsTheBudget` in `internal/command`.
- **Cost.** A scan with a very slow pattern takes more pages.
