# A span of keys that every member has lost blocks its chain's repair

Script: `disk_lost_span_blocks_repair`. **Open.**

- **Found by** the project's own documents.
- **How it showed.** One small value was in a bad block on both members, and one of them died. The spare never got a copy, so the chain's other keys stayed on one disk.
- **Cause.** A snapshot stops at a hole or a gap. It goes on only past a large value (D6).
- **Fix.** None has been built. The copy would have to carry the holes and gaps, and a learner that can read any of those keys would have to refuse it.
  The feed would also have to go on growing while the chain is whole but damaged, or a member that is away with the good copy would become too old sooner (`disk_good_copy_too_old`).
  Until then it takes a restore of the chain.
- **Test.** `test/known/disk_lost_span_blocks_repair.py`.
- **Cost.** None.
