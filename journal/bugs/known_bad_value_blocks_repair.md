# One value with no good copy blocked its chain's repair

Script: `known_bad_value_blocks_repair`. **Fixed.**

- **Found by** the project's own documents, and then shown by independent testing of `283f004`.
- **How it showed.** A save was bad on all five members, and then one died. The spare never got a copy, and status said that this would mend by itself.
- **Cause.** A snapshot stopped at damage.
- **Fix.** From format 8 on, once the source has asked every holder in vain, its copy carries the value's size and checksum in its place. The new replica takes it for damaged, reports that, and goes on asking (D6).
  A repair that can end must not cost the last good copy. So a learner that has a matching value refuses such a copy, and a former member keeps its own while any member is damaged, and is asked for it.
  For spans of keys, see `disk_lost_span_blocks_repair`.
- **Test.** `TestACopyGoesOnPastAValueThatNobodyHas` in `internal/store`, and `TestScenarios/copies` in `internal/protocol/chain`.
- **Cost.** A field in the request for a copy, which earlier releases ignore. Former members keep their copies of a chain for as long as it has damage.
