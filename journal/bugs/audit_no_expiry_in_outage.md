# A chain with a silent member expires nothing while the managers have no majority

Scripts: `audit_no_expiry_in_outage`. **Fixed.**

- **Found by** a tester's record of clients. `07516e4a` has it too.
- **How it showed.** Two managers died, and then a node. `GET` showed each rental past its end, with a TTL of 0, for the whole outage.
- **Cause.** An expiry is an entry of the log, and none commits while a member of the view is silent.
- **Fix.** A member that has known for 1.3 s that its chain cannot commit refuses a read which names a key or field whose deadline has surely passed (E3).
  It goes on refusing the outage's deadlines for as long again afterwards, while the head deletes them. The first script and its control then held.
- **Rejected, by reasoning.** To show the key as gone: clocks differ, and a write that put the deadline off may yet commit, so the key could come back.
  To refuse at once: every failover would fail some reads. To refuse whatever is long overdue, outage or not: each read of a field would need a lookup and the time, and a mass expiry would fail reads.
- **Left.** If only one link is cut, the members at its ends know, and the others go on showing the key. The script now stages that, and 3 of 5 showed it.
  They would have to be told, by a new message, since a chain at rest sends none of its own. That was not built.
  `SCAN`, `DBSIZE`, `TAGSCAN` and `TAGEXPORT` name no key, and still include such keys.
- **Last fix.** [An overdue key is dirty](../operator-moves-time.md#an-overdue-key-was-shown) on every member, outage or not, for scans and counts too.
- **Test.** `TestNoReadScanOrCountShowsAnOverdueKey` and `TestAnOutageShowsNoKeyPastItsDeadline` in `test`, `TestAReadIsRefusedOnlyIfItWouldShowWhatMayBeOverdue`, and the simulator's check `NotOverdue` with its mutants.
