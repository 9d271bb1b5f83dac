# After `restore --chain`, a merge struck out new replies and blocked `restore --tag`

Scripts: `tools_merge_revives_lost_erasure`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on the operator's tools.
- **How it showed.** The repeat of a purchase made after the last erasure got `IDERASED`, and a restore from a later backup said "it has been erased since".
- **Cause.** The restore set the chain's count of erasures back. A split had copied every tombstone, and the merge brought a higher number home.
- **Fix.** In a cluster that has moved slots, the restored chain counts on from a number made from the time, above any that it can have reached. It also gets at once the tombstones
  that other chains' logs show, so a merge brings nothing new. Giving tombstones a slot would not do: a chain keeps those of slots that have left it.
- **Test.** `TestALostErasureStrikesOutNothingNewAfterAMerge` in `internal/tools/backup`, with and without `--erase`.
- **Cost.** Each TXN's receipt in that chain, and in those that later trade slots with it, is up to 6 bytes longer. A player whose lost erasure is found counts as erased at the restore:
  older IDs get `IDERASED`. A chain that `07516e4a` has restored is not mended.
