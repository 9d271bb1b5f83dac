# TXNs of GETDEL filled the disks past their reserve

Script: `economy_getdel_receipts_fill_disk`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on economy.
- **How it showed.** Under NOSPACE a client moved saves out with GETDEL in TXNs, until all five nodes stopped.
- **Cause.** GETDEL counted as removing data, but the TXN's receipt holds the whole value again.
- **Fix.** As for EXPIRE in `disk_expire_fills_disk`: GETDEL and SPOP go on only while half of the reserve is left.
- **Test.** The scenario `space` of `TestScenarios` in `internal/protocol/chain`.
- **Cost.** Beyond that point they get NOSPACE, and DEL must be used.
