# A large reply can fall silent midway

Scripts: `spool_fuzz_snapshots`. **Open.**

- **Found by** a tester of [spools](../spools.md).
- **How it showed.** An EXEC of 51 MB sent nothing for 25 s after 19 MB. With no faults, one sent nothing for 10 s, with both ends
  open and their queues empty. It may be a long wait and not a hang. The code before spools held, in one run.
- **Cause.** Unknown. Look first at forwarded streams that the spooler cuts off or bars.
- **Fix.** None has been tried.
- **Test.** `test/known/spool_fuzz_snapshots.py`, which is expected to fail. No control is known to hold.
