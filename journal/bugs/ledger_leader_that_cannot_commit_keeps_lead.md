# A leading manager that can commit nothing keeps the lead, so no chain ever fails over

Scripts: `ledger_leader_that_cannot_commit_keeps_lead`. **Open.**

- **Found by** a new tester of `07516e4a`, in the part on the core.
- **How it showed.** Promise: with a manager majority, a chain goes on without a dead member. The leading manager's machine gets a
  wrong MTU, so it loses packets of over 1400 bytes. The other two managers are sound, and are a majority. Then a node crashes and
  is restarted. --control loses all of the leader's packets instead. --port is a second way: a firewall closes only the first port
  between the leader and the other managers, and Raft's stays open.
- **Cause.** By reading: Raft's heartbeats are small, have their own port, and wait only for the term of a note (M3). They keep
  the followers loyal and the leader's lease alive. The entry itself never arrives (1), or its answers never count since no other
  manager takes the note (2). `decide` in internal/manager/leader.go waits on `Apply(entry, 0)` with no deadline. A leader gives
  way if its own disk hangs or is full (both held here, 4.8 s), or by M7, which counts only open streams. Nothing makes it step
  down because its entry does not commit.
- **Fix.** None has been tried yet.
- **Test.** `test/known/ledger_leader_that_cannot_commit_keeps_lead.py`, which is expected to fail.
