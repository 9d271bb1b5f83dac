# Copies of the managers' folders from before the upgrade fork a chain

Scripts: `tenth_copies_from_before_upgrade_fork`. **Fixed.**

- **Found by** a tester of [the wait on copied folders](mirror_unsure_managers_fork_with_few_witnesses.md).
- **How it showed.** The managers returned on copies that `07516e4a` had written, beside three members that had since been removed. Those served an overwritten value, and took a write.
- **Cause.** That release keeps no record of its folder, and a folder with no record counted as the manager's own.
- **Fix.** It counts as a copy, until most managers or the nodes have vouched for it (M11).
- **Later.** A copy that was written over the folder still passed, and so did the copies of nodes. [Notices](../notices.md) have replaced this fix, and a node now takes a used folder with no record for a copy.
- **Left.** A folder whose record or stamp cannot be read still counts as the manager's own, though unsure. Otherwise a system that gives no stamps would wait for every member at each start.
- **Test.** `TestManagersOnCopiesWithNoRecordLetNoMajorityGoOn` in `test`.
  `TestNeitherOfTwoHistoriesTakesWrites` had used this hole to imitate snapshots of devices, and now writes the record that those would have.
- **Cost.** None in a rolling upgrade of three managers. If all managers get the new release at once while a member is down, its chains wait until it starts or is declared lost.
