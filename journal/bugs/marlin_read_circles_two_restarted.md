# A forwarded read went to and fro between two members that had restarted

Script: `marlin_read_circles_two_restarted`. **Fixed.** It broke promise 4. `07516e4a` has it too.

- **Found by** the tester of [the fix for a newcomer and a dead head](lead_newcomer_refuses_forwarded_reads.md), in three runs of three.
- **How it showed.** With no manager majority, a chain's first two members restarted. 26 of 90 reads of a clean key were refused, while the other three served it.
- **Cause.** The second member named the head. The head named itself, so the read went on to the second.
- **Fix.** A slot's detour remembers a head that has turned a read away, and is not led back to it.
  The first try never followed a name that the view already had. `TestABlockedReadFollowsItsChain` failed with that, on a node with a stale view.
- **Test.** `TestAForwardedReadGetsPastTheFirstTwoMembers`, seen to fail without the fix. The script holds, with and without `--control`.
- **Cost.** Each slot that has requests under way takes 16 more bytes.
