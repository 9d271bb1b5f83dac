# With restart-from=most, a second power cut just after the first keeps every chain down, though four disks of five are back

Scripts: `leases_second_power_cut_waits`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `leases`.
- **How it showed.** Promise: with `--restart-from most` "a chain waits for three disks of five, and then three leases for the
  rest". The one stated exception is a disk whose "node was removed from the chain before a node that is still away"
  (docs/run/deploy.md). Steps: five nodes, restart-from=most. All are killed, and all start. As soon as the managers have restarted
  the chains, and so before those views open a lease later, all are killed again. Four start. None of them was ever removed from a
  chain. Expected: reads and writes after about four seconds (as in --control, where the second cut comes 3 s later). Comes: C3
  made every member join anew, so none counts as constant for C8, and the chains wait for the fifth node for good.
- **Cause.** `recover` (internal/protocol/plan/recover.go) has every member join anew. Until that view opens, `fromTheFirst` in
  `constantOffers` (mostdisks.go) is false for them all, though each was in the opened view too. So no disk counts.
- **Fix.** C8 counts a member from the first view of its stay, which C3 records for D4. Such a node was in every view since, so it has synced every acknowledged write.
  Stays are recorded from format 9 on. A member that is removed before the restart opens still does not count.
- **Test.** `TestC8CountsTheMembersOfARestartThatNeverOpened` in `internal/protocol/plan`.
- **Cost.** None.
