# On busy cores, writes resumed 3.3 s after the managers' majority had returned

Scripts: the drill `moment`. **Fixed.**

- **Found by** CI, on `0675b329`. The same commit had passed an hour before, with 2.54 s.
- **How it showed.** One outage of six missed the aim of 3 s. The hypervisor had taken 2.2 of the drill's 12 cores.
- **Cause.** The run's logs are lost, so we traced other runs on four crowded cores. They had three needless delays:
  1. A candidate that had been refused a connection asked again only in its next round, up to a second later.
  2. A node dropped its heads' questions for the majority (W5) while there was no leader. Each head asked again at its next beat.
  3. The new leader at once started the copies for all 250 short chains. In a run that took 4.6 s, it led after 1.2 s, and the joins filled the next 2.5 s.
- **Fix.** A candidate asks a manager that is down every 50 ms, as it did already between regions. Questions wait at the node for a leader.
  And a leader keeps empty places for its first two leases, in which it cannot tell who is away (C6). Chains of under three members do not wait.
  The drill is unchanged.
- **What we got wrong.** We blamed the election first. Mostly it ended 0.1 s after a returning manager had read its floor.
  That reading takes 0.5 s if a witness is cut off, and still does. And 0.5 to 0.9 s of the drill's figure are the probes' own: they count only a new write, and often send a repeat or a read first.
- **Measured** with 160 chains and 1,500 operations a second on four cores, one run each. The worst of three outages took 2.48 s before, and 1.80 s and 1.77 s with the last two changes.
  In CI, one run each, the six outages took 1.01 to 2.54 s before, and 0.98 to 1.76 s after.
- **Test.** `TestACandidateAsksAManagerThatStartsWithinItsRound` and `TestANewLeaderKeepsEmptyPlacesUntilItCanTellWhoIsAway` fail without their changes.
  `TestAQuestionThatAwaitsALeaderGetsItsAnswer` covers the new wait, but not its use by the node.
- **Cost.** After an election, chains of three or four members start their copies up to two leases later.
