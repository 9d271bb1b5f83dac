# EXPIRE under NOSPACE filled every disk

Scripts: `disk_expire_fills_disk`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on disk.
- **How it showed.** Giving the saves a deadline stopped all five nodes, and they could not start again.
- **Cause.** A string's first deadline writes it again, and the EXPIREs were let through at any fullness.
- **Fix.** A member also says when half of its reserve is gone. The EXPIREs, GETDEL and SPOP then get NOSPACE, until sweeps have made room. Deletes go on. A node still needs some room to start.
- **Test.** `TestScenarios/space` in `internal/protocol/chain`.
- **Cost.** Those commands can be refused on a full disk. One more field between peers, which an earlier release ignores.
