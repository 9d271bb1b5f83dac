# A copy on the new release wrote to an original of an earlier one

Scripts: `identity_clone_dials_older_original`, `identity_clone_dials_markless_original`. **Fixed.**

- **Found by** independent testing of the fix for [a node that no manager hears](core_unreported_node_unreachable.md), which brought it back.
- **How it showed.** An upgrade was rehearsed on disk images. The copy's first node forwarded writes to the original's heads.
- **Cause.** It dialled doubted addresses, trusting the other end to compare managers. `283f004` does not, nor does `24e875b` while its managers are on empty disks.
- **Fix.** The greeting to a doubted address requires format 8, which those releases refuse, and this release accepts it only if it finds its own managers there. Witnesses at doubted addresses are not asked for promises.
- **Test.** `TestADoubtedAddressIsDialledSoThatAStrangerRefuses` in `internal/net/peer`.
- **Cost.** See that other fix: it no longer helps beside a node of an earlier release.
