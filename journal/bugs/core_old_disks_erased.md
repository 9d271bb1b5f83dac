# Nodes erased the last copies of a chain, on a map that still called it whole

Scripts: `core_old_disks_erased`, `lead_older_copy_erased`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on core and lead.
- **How it showed.** All five members started on disks from before their newest view, and each erased every chain. So did a former member that started after all five members had died.
- **Cause.** A node dropped its copy on the map's `Whole`, which says only that the view once opened with five names.
- **Fix.** Rule C7. A node that the view names drops nothing. Any other first asks every member, and drops only once all have said, within a lease, that the view is open. Status has a notice while such a copy is kept.
- **Test.** The first three stories of `internal/protocol/chain/testdata/copies`. The simulator now checks that no last copy of an acknowledged write is destroyed, and has a story of old disks, in which the mutant "C7 drop a copy only on the members' word" fails that check.
- **Cost.** A removed copy goes a round trip later, and stays while its node cannot reach a member. The question is an ask for a promise of no length, which older releases answer too.
