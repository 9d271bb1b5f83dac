# With min-replicas above 1, a second restart still went on from one disk of five

Script: `core_second_restart_on_one_disk`. **Fixed.**

- **Found by** independent testing of the fix for [core_restart_on_one_disk](core_restart_on_one_disk.md).
- **How it showed.** After a power cut the head, which alone had a write in flight, was cut off and then restarted again. The chain went on from its disk alone, and showed that write. The disk was lost, and the old value came back.
- **Cause.** C3 left out every log that lacked the last restart's marker, for whatever reason. That was meant for followers that are too far behind.
- **Fix.** The chain's record says when C3 runs again because of such a follower, and only then are those logs left out.
- **Test.** The last story of `internal/protocol/plan/testdata/recovery`.
- **Cost.** A field in the managers' record, which earlier releases pass over. A follower that is too far behind costs each restart a second attempt, until it has been copied.
