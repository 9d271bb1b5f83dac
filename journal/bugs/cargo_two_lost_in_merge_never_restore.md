# Both chains of a move were lost, and neither could be restored

Scripts: `cargo_two_lost_in_merge_never_restore`. **Fixed.**

- **Found by** a new tester of the operator's tools. `07516e4a` has it too.
- **How it showed.** Both chains of an ordered merge lost their disks, and each had gained slots since the backup. Each `restore --chain` said to restore the other first, even with `--partial`. A split did the same.
- **Cause.** `lacksSlots` waited for the move to end, since that may change the chain's slots. But only a chain's word ends a move (S7), and neither had one.
- **Fix.** If the target is lost too, `--partial` restores the source with all the slots that the managers give it, as it already did when the source's own files had them.
  The source then cancels, the managers call the move off, and the target is restored as usual. The target may have served the moving slots, so its own slots become a blind spot of the source.
  Its disks may also come back with those slots between two runs. So the name under which a gathered chain is sealed now has its slots, and a run with other slots starts over.
- **Not chosen.** Having the managers call off a move whose chains are both lost. They cannot know that the disks will stay away, and a target that came back would drop writes that no operator had given up.
- **Test.** `TestBothChainsOfAMergeAreRestoredFromAnEarlierLayout` in `test`, and `TestAGatheringStartsOverIfTheChainsSlotsHaveChanged` in `backup`.
  Six more runs on real processes, each with 150 transfers, mixed splits, merges, an archive, managers that were down for the move's last 10 s, and the target's disks returning after the source's restore.
  All ended whole, and no repeat of a listed transfer moved anything. In five the list explained the total exactly. With a merge's target back it was off by 9 coins, and had said that it was incomplete.
  A target that returns amid the source's restore was not run.
- **Cost.** The blind spot, until `picket chain trust-ids`. A gathered restore that an earlier release began starts over.
