# A rebuild preferred forgotten chains' older rows, if they had split more often

Scripts: `shift_forgotten_splits_outrank_newer_writes`. **Fixed.**

- **Found by** a new tester of the fixes to [rebuilds](../rebuilding-the-layout.md).
- **How it showed.** As in [the repeated split](maps_repeated_split_mixes_two_chains.md), but the forgotten chain had split once more. Its nodes returned, and the alarm asked for a rebuild.
  That retired chain 65, which was whole. Of 50 acknowledged keys, 20 read older values and 30 read nil. It asked for consent, but did not say which side would win.
- **Cause.** `award` goes by the latest epoch, but the epochs of two histories cannot be compared: the forgotten chain had 4, and the one made since the rebuild had 2.
- **Fix.** A chain whose ID is above some that were passed over was made after that rebuild. If it would lose slots while nodes report missed moves, the rebuild refuses, whatever
  `--accept-loss` says. It names the nodes to stop, whose folders keep the older rows. Following that advice on real processes gave all 50 keys.
  Ranking the newer chain's claim first was weighed. But two histories' ranges may overlap in part, and a chain cannot give up its first slot.
- **Test.** `TestM5ForgottenSplitsDispossessNoChainThatWasMadeSince` in `internal/protocol/plan`.
- **Cost.** The cluster stays down for one more try, and goes on without the nodes that returned, even if they have the only copy of other slots.
- **What is left.** A chain that is older than the first rebuild, and has served the slots since, can still lose them to a missed move. That takes `--accept-loss` for it.
