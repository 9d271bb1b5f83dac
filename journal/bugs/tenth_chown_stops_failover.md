# After a `chown` of the managers' folders, an ordinary outage needs an operator

Scripts: `tenth_chown_stops_failover`. **Fixed,** for folders that are in use.

- **Found by** a tester of [the fix that caused it](known_managers_forget_fork.md).
- **How it showed.** `chown -R` or `cp -al` touched the running managers' folders. Later the managers and one node were killed, and the managers restarted.
  Every chain refused writes until that node returned or was declared lost.
- **Cause.** Within one mount, a changed anchor is the only sign of a copy that was written over a folder. A manager stamped its folder only once.
- **Fix.** A sure manager looks at its anchor each second, and records a change. Its next process then takes the files for its own, but is unsure of them, as after a reboot (M11).
- **Not chosen.** To leave that process sure. A copy that is written over a running manager's folder would then release bars.
- **Left.** A folder that is touched while its manager is down, or in its last second, still counts as a copy. That costs a wait only if a member is away at the restart.
  A copy that is written over a folder in use looks like a reboot, as do [snapshots of devices](known_managers_forget_fork.md).
- **Test.** `TestM11AFolderThatIsTouchedInUseIsNoCopy` in `internal/manager`.
- **Cost.** A few system calls a second on each manager.
