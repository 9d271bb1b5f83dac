# A leading manager that can commit nothing keeps the lead, so no chain ever fails over

Scripts: `ledger_leader_that_cannot_commit_keeps_lead`. **Fixed.**

- **Found by** a new tester of `07516e4a`, in the part on the core.
- **How it showed.** Promise: with a manager majority, a chain goes on without a dead member. The leading manager's machine gets a
  wrong MTU, so it loses packets of over 1400 bytes. The other two managers are sound, and are a majority. Then a node crashes and
  is restarted. --control loses all of the leader's packets instead. --port is a second way: a firewall closes only the first port
  between the leader and the other managers, and Raft's stays open.
- **Cause.** Raft's heartbeats are small, and wait only for the term of a note (M3). They kept the followers loyal while no entry arrived. Nothing made a leader step down because its entries did not commit.
- **Fix.** A leader whose commit point has stood still below the end of its log for 4 s sends no heartbeat and asks for no vote for 5 s (M7). Both waits grow with distance, and the first by four of its slowest recent syncs.
  It stays if the followers that answer are no majority, since they could elect nobody. In the script, writes resumed after 6.3 s.
- **Test.** `TestALeaderWhoseEntriesAreLostGivesWay` in `internal/manager`.
- **Cost.** If both followers' disks stall for over 4 s while the leader's does not, there is an election that mends nothing.
