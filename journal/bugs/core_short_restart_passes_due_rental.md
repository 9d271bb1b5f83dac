# A chain that had restarted on two members let writes see what had run out

Script: `core_short_restart_passes_due_rental`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on core.
- **How it showed.** Every clock was right, and a REQUIRE passed on a rental nine seconds after its deadline.
- **Cause.** A head that has heard no two other clocks deletes nothing. It did not have writes look at deadlines either.
- **Fix.** Its writes look. One that could see something that is due by the head's own clock gets TRYAGAIN, and nothing is deleted.
- **Test.** The scenario `expiry` of `TestScenarios` in `internal/protocol/chain`.
- **Cost.** Such keys take no writes until a third member joins.
