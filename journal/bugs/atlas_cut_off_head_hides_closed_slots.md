# A cut-off head hid its chain's closed slots

Scripts: `atlas_cut_off_head_hides_closed_slots`. **Fixed.**

- **Found by** a new tester of the fix for [rebuilds](../rebuilding-the-layout.md).
- **How it showed.** Status called a chain whole and writable once its head was cut off from the managers, though half of its keys were refused.
- **Cause.** The other members' word stood in for the head's on writes, but not on slots.
- **Fix.** Their tenures now count too.
- **Test.** `TestACutOffHeadHidesNoClosedSlots` in `internal/protocol/plan`.
- **Cost.** None.
