# One value with no good copy blocks its chain's repair

Script: `known_bad_value_blocks_repair`. **Open.**

- **Found by** the project's own documents, and then shown by independent testing of `283f004`.
- **How it showed.** A save was bad on all five members, and then one died. The spare never got a copy, and status said that this would mend by itself.
- **Cause.** A snapshot stops at damage.
- **Fix.** None has been tried yet. A copy could carry the damage along, as a hole.
- **Test.** The script, in `test/known`, which is expected to fail.
- **Cost.** None.
