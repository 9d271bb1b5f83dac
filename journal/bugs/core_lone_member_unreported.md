# A chain went back to its former members after its lone member had acknowledged a write

Scripts: `core_lone_member_unreported`, `core_lone_member_always`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on core.
- **How it showed.** The last member died within milliseconds of its first write, and started on an empty folder. The chain restarted from the four that had left it, and applied a request ID again.
- **Cause.** The head acknowledged writes before the managers had stored that its view opened. Until they have, C3 takes former members' logs.
- **Fix.** The map says whether C3 would still do that. In a view that lacks any member (at first, only in one of one or two), the manager's confirmation (W5) counts only once it would not, and only if it was asked for in that view. With `short-chain-writes=always` only a view of one or two waits for that map, and for a lease at most, since it must take writes with no manager. When larger ones waited too, `drill moment` found replies held up for over 2 s. So the window stays there if the managers go at that moment too, for three or four members under that setting, and for a whole view whose members all lose their disks in it, since a whole chain must take writes with no manager. All are outside promise 1, and leave a gap.
- **Test.** The stories of W5 in `internal/protocol/chain/testdata/copies`.
- **Cost.** After any removal, the first write waits for one more commit of the managers, and for any that is under way. On a starved machine, with commits of 0.8 s, that has failed `TestALeavingNodeSendsItsClientsElsewhere`.
