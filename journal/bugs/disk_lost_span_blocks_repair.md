# A span of keys that every member had lost blocked its chain's repair

Script: `disk_lost_span_blocks_repair`. **Fixed.**

- **Found by** the project's own documents.
- **How it showed.** One small value was in a bad block on both members, and one of them died. The spare never got a copy, so the chain's other keys stayed on one disk.
- **Cause.** A snapshot stopped at a hole or a gap. It went on only past a large value (D6).
- **Fix.** From format 8 on, a copy carries the holes and gaps that its source has asked every holder for in vain. The new replica saves them before it installs the copy, and goes on asking.
  A learner that is not empty refuses such a copy, unless it has lost the same keys, since it may have the last good ones. If it is too old to supply them (`disk_good_copy_too_old`), it stays out as before.
  The feed now grows while a chain is damaged, and not only while it is short, so the repair does not make a node that is away with the good copy too old any sooner.
- **Test.** `TestACopyGoesOnPastKeysThatNobodyHas`, `TestACopyWithAHoleReplacesNoneThatMayHaveThoseKeys`, `TestACopyStopsAtAHoleThatMayYetBeFilled`, `TestACrashAmidAnInstallShowsNoLostKeyAsAbsent` and `TestTheFeedGrowsWhileAChainIsDamaged` in `internal/store`.
- **Cost.** Two more kinds of row in a copy at format 8. The feed may take up to 16 GiB while damage lasts.
