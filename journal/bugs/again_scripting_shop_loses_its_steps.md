# A shop with +@scripting could make no order

Scripts: `again_scripting_shop_loses_its_steps`. **Fixed.**

- **Found by** a new tester of the fix for [the earlier bug](tenants_narrow_rules_allow_every_write.md), which had caused it. No
  release had it.
- **How it showed.** Every step got `NOPERM`.
- **Cause.** `FUNCTION LOAD` was counted as another write, though it writes no key.
- **Fix.** Only writes of keys count.
- **Test.** `TestAShopThatMayRunScriptsKeepsItsSteps` in `internal/command/acl`.
- **Cost.** None.
