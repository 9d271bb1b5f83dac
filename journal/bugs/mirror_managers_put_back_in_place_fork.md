# Managers whose folders are put back in place count as sure, and one member forks its chain

Scripts: `mirror_managers_put_back_in_place_fork`. **Fixed.**

- **Found by** a new tester of the second fix to [managers on old disks](known_managers_forget_fork.md), which names the case ("with their inodes") but has no script for it.
- **Promise.** Rule M11. It takes a breach of the assumption that something within the managers' reach remembers the newest view.
- **How it showed.** The first story of that bug, with the folders restored in the manner of `rsync -a --delete`: only files that differ are replaced. (The script does that itself; rsync was not run.)
  The lone member served an overwritten value, and took a write.
- **Cause.** The stamp is that of `anchor`, which never changes, so a restore of changed files leaves it alone. By the code, a node that is restored so is not `Restored` either.
  A stamp of a file that is replaced whenever the state changes would show it.
- **Also.** In the control, status says that the takeover waits "until more witnesses or every manager answers", though every manager does (`diagnoseBar`).
- **Runs.** `323a0072` failed 2 of 2, and the control held. `07516e4a` fails too.
- **Fix.** A manager's stamp also has the inode and birth of `raft.db`, which changes with its state and which it never replaces. Status now says that every manager must also be sure of its disk.
- **Left.** A restore that writes into the existing file and leaves `anchor` alone, as `rsync --inplace` does. And a node's folder that is put back in place still does not count as restored,
  since its store replaces its own files. Both are by the code, and fall under what is left of [that bug](known_managers_forget_fork.md) and of [returning disks](known_returning_disk_cut.md).
- **Test.** `TestManagersWhoseLogsWerePutBackLetNoLoneMemberTakeOver` in `test`. The script and its control held after the fix.
- **Cost.** None beyond that of M11.
