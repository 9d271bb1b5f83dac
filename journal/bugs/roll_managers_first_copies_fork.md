# Amid a roll from `e1856781`, managers that return on copies can fork a chain

Script: `roll_managers_first_copies_fork`. **Open while the roll lasts.** `e1856781` alone waits, and so does this release alone.

- **Found by** independent testing of [notices](../notices.md), first on paper.
- **How it shows.** The managers run this release, and the nodes the last. Three members go on without six nodes of nine. The managers then return on `cp -a` copies beside the six, which read an overwritten value and take a write.
- **Cause.** The managers no longer tell a copy from their own folder, and the old witnesses store no notice. A removal by an old leader has none either.
- **What was mended.** Notices first waited for `picket upgrade`, which may be weeks after the roll. They now begin once no witness is known to run the old release (`TestM11NoticesBeginOnceTheWitnessesKnowThem`).
- **What to do.** Roll the nodes first. With new nodes and old managers the same faults forked nothing, so only the three restarts of the managers are left.
- **Not done.** Old witnesses could count if they are in touch, since they store each map soon after. That is a guess where M11 has a fact, and it would serve only this one roll.
