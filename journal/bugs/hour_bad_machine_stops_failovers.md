# A leader that offers the lead to a manager that is behind never commits again

Scripts: `hour_bad_machine_stops_failovers`. **Fixed.**

- **Found by** a tester of [the count of nodes whose reports arrive](pulse_leader_with_wrong_mtu_still_leads.md). That fix made the trigger, and the cause is older.
- **How it showed.** A machine with a node and a following manager lost its large packets. When another node died, all 64 chains refused writes, even after that machine was powered off.
- **Cause.** The leader [offered that manager the lead](hour_one_bad_node_keeps_lead_moving.md). The library first has the follower's goroutine send what it lacks, and commits nothing meanwhile.
  `gate.insist` holds that goroutine for as long as its call fails. The first offer timed out, and left its request in a channel of one. The second blocked on that channel, with no timeout.
- **Fix.** The lead is offered only to a follower that holds the whole log, and no decision is made between that check and the offer. So the library has nothing to send.
  A follower that has taken no append for 5 s is passed over, so that the next best can be chosen.
  The same mistake was in `TimeoutNow`, which could hold all commits up for 20 s if the follower had just fallen silent. The library now waits half a second for it. That part was found by reading, and has no test.
- **Not chosen.** To let `insist` give up during an offer would still stop commits for each call's 5 s, at every try.
- **Test.** `TestALeaderCommitsThoughTheBestConnectedManagerTakesNoEntries` in `internal/manager`. The script's writes now resume in 1.0 s.
- **Cost.** An offer can hold decisions up for half a second more.
