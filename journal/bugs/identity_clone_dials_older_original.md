# A copy on the new release wrote to an original of `283f004`

Scripts: `identity_clone_dials_older_original`. **Fixed.**

- **Found by** independent testing of the fix for [a node that no manager hears](core_unreported_node_unreachable.md), which brought it back.
- **How it showed.** An upgrade was rehearsed on disk images. The copy's first node forwarded writes to the original's heads.
- **Cause.** It dialled doubted addresses, trusting the other end to compare managers. That release does not.
- **Fix.** The greeting to a doubted address requires format 7, which that release refuses, and this release accepts it only if it finds its own managers there. Witnesses at doubted addresses are not asked for promises.
- **Left.** A node of `24e875b` whose managers are still of `283f004` has nothing to compare, and lets the copy in.
- **Test.** `TestADoubtedAddressIsDialledSoThatAStrangerRefuses` in `internal/peer`.
- **Cost.** See that other fix: it no longer helps beside a node of `283f004`.
