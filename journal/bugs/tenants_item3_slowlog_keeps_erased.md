# An erased player's values can still be read in SLOWLOG, even after a purge

Scripts: `tenants_item3_slowlog_keeps_erased`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `tenants`.
- **How it showed.** Promise (docs/run/erasing.md): the data has gone from "every read, export and reply" when TAGERASE is
  acknowledged. Steps: one member pauses for 0.2 s while the player's e-mail address is written. The player is erased, and the
  cluster purged. Expected: no reply has the address. Comes: SLOWLOG GET shows it, to a read-only user too. --control pauses
  nobody, and empties the slow log before the erasure.
- **Cause.** internal/server/traffic/slowlog.go hears of no erasure.
- **Fix.** For a request that names a hash tag, the log keeps only the command, each argument's size and the first key's slot.
  Clearing entries at an erasure cannot work: a node that only forwarded the request holds no replica, and never hears of it.
- **Test.** `TestTheSlowLogKeepsNothingThatAnErasureShouldTake` in `internal/server`.
- **Cost.** The log no longer tells which tagged key, step or function was slow.
