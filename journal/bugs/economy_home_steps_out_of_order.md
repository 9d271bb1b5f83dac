# A REQUIRE at home ignored the steps before it

Script: `economy_home_steps_out_of_order`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on economy.
- **How it showed.** `HGIVE` of a crown and then `REQUIRE LE 1` gave a player a second crown.
- **Cause.** The take ran the REQUIREs and what leaves first, and only then tried what enters.
- **Fix.** It tries all home steps in order, undoes that, and takes what leaves. A transfer that would pay at home out of what it brings cannot be done, and its refusal now says so.
- **Test.** `TestHomeStepsRunInOrder` in `internal/command`.
- **Cost.** What leaves home is worked out twice.
