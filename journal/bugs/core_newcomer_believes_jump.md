# A new head believed a jump of the clocks that its chain doubted

Script: `core_newcomer_believes_jump`. **Fixed.**

- **Found by** independent testing of `4ee9624`.
- **How it showed.** All clocks were two days ahead for 15 s, while a drain moved a chain. Its new head deleted every rental with under two days to run.
- **Cause.** Each replica kept its own [doubt](clocks_wrong_together.md), and a new one had seen no jump.
- **Fix.** An answer to an ask carries the time that is trusted, and how much longer the jump is doubted. Whoever hears it passes it on. A flag was tried first, and was lost once every member had been replaced.
  The doubt is in memory alone, so it is still lost if all of a chain's members start again at once.
- **Test.** The stories with `jump` and `restart` in `internal/protocol/chain/testdata/expiry`.
- **Cost.** Two more fields in that answer while there is a doubt. Earlier releases ignore them.
