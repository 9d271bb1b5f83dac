# An erased player's values can still be read in SLOWLOG, even after a purge

Scripts: `tenants_item3_slowlog_keeps_erased`. **Open.**

- **Found by** independent testing of `07516e4a`, in its part `tenants`.
- **How it showed.** Promise (docs/erasing.md): the data has gone from "every read, export and reply" when TAGERASE is
  acknowledged. Steps: one member pauses for 0.2 s while the player's e-mail address is written. The player is erased, and the
  cluster purged. Expected: no reply has the address. Comes: SLOWLOG GET shows it, to a read-only user too. --control pauses
  nobody, and empties the slow log before the erasure.
- **Cause.** By reading: internal/server/traffic/slowlog.go hears of no erasure.
- **Fix.** None has been tried yet.
- **Test.** `test/known/tenants_item3_slowlog_keeps_erased.py`, which is expected to fail.
