# A bad last frame of the log passed for a torn write

Scripts: `known_last_frame_damage`. **Partly fixed.**

- **Found by** the project's own documents, and then shown by independent testing.
- **How it showed.** A lone member that was killed served the value before an acknowledged write, with no word of damage.
- **Cause.** Only a later frame said that one had been synced, and that came up to a second later.
- **Fix.** After each sync, and before any replica is told, the log writes the next frame's number and tips to `log.synced`. Recovery then knows the frame for damaged, and the chain waits for its entries (D4). That file is not synced, so it outlasts any end of the process, but perhaps not a power cut.
  A chain's only member does sync it, before it replies.
  **What is left.** Every member of a chain of two or more loses its power within a second of the write, and that very frame is damaged on each. The disks are then the same in two histories: the frame was synced, acknowledged and spoilt; or it was torn and never acknowledged. Only a second sync before every reply, on every chain, would part them, or taking every torn write for damage, which would have an ordinary power cut wait for an operator.
- **Test.** `TestABadLastFrameIsNotTakenForATornOne` and `TestALoneMemberKnowsOfItsLastWriteAfterAPowerCut` in `internal/store`. `test/known/known_last_frame_damage.py` shows what is left.
- **Cost.** One small write to the page cache for each group commit, not measured. A lone member's writes take two syncs. A lone member with such damage keeps its chain down.
