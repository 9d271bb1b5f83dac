# DONE transfers lacked their ledger lines

Scripts: `economy_ledger_line_lost`, `known_ledger_line_dropped`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on economy.
- **How it showed.** 96 of 400 lines with IDs of their own were missing, with no fault. So was a line whose key had become another type, and the transfer's other lines with it.
- **Cause.** The settlement ran all lines as one half, and dropped its error. Transfers keep no order, so a stream may have passed a line's ID.
- **Fix.** Each line runs by itself. One that fails goes to a stream at `KEY:unclaimed:ID`, without its options, and is counted and logged as goods are.
- **Test.** `TestADoneTransferLosesNoLine` in `internal/command`.
- **Cost.** A line's key at home may have 768 bytes, like the other home keys, to leave room for that name. A line that comes out of order is beside its ledger and not in it, so `*` is the better ID.
