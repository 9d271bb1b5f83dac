# A rebuild went on from old copies without consent, and the current ones were then erased

Scripts: `identity_rebuild_asks_no_consent`, `core_rebuild_misses_newer_nodes`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on identity and core.
- **How it showed.** A chain's only member ran on an empty folder, or the nodes that held the chain were unknown to all that had reported. The rebuild asked nothing, old values were served, and the true disks were overwritten when they came.
- **Cause.** Five copies of any age counted as enough. No gap was recorded, since no disk that the rebuild knew of was missing.
- **Fix.** Nodes report where their logs end, damaged ones too. Consent is asked unless `replicas` logs reach into the latest view, and also if the last map had the chain waiting for logs. Every restart after a rebuild leaves a gap, so a better disk that turns up is kept and halts the chain. If every disk that answers is old, and they agree, the rebuild still cannot know: only that halt is left.
- **Test.** `TestM5ConsentIsAskedUnlessTheNewestViewHasAllItsCopies` in `internal/protocol/plan`. `TestACopyWithWritesThatItsChainLacksIsKept` had rebuilt a chain of two members with no consent, and now expects to be asked first.
- **Cost.** A chain that takes no writes needs `--accept-loss` if it was short of members, or if its nodes run an older release and have no map. A node writes its summary of the map when a chain begins or ends a recovery.
