# One node's wrong clock made a restored chain refuse fresh UUIDv7s for a year

Scripts: `core_restore_clock_expires_ids`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on core.
- **How it showed.** The chain was restored on a single node whose time of day was ahead. The horizon never falls.
- **Cause.** The last step raised the horizon to the head's time, which no mate had checked.
- **Fix.** The command sends its own time and a manager's. If both say that the head is ahead by over a minute, or behind, the nearer of theirs is used.
- **Test.** `TestALoneHeadsClockIsOutvoted` in `internal/tools/backup`.
- **Cost.** New fields in the request and in the status, which earlier releases ignore.
