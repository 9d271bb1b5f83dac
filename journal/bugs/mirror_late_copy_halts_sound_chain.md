# A current copy that starts late halts a chain that has lost nothing

Scripts: `mirror_late_copy_halts_sound_chain`. **Open,** as the cost of that halt. No answer is wrong, and nothing is lost.

- **Found by** a new tester of the third fix to [returning disks](known_returning_disk_cut.md).
- **Promise.** "Start them in any order" (docs/run/deploy.md). That account says that a head which comes back late with a write in flight "must not need an operator".
- **How it showed.** With `restart-from=most`, all five nodes were killed while only the head had a write. Each folder was then copied with `cp -a`, as to a new disk. Four started, and the chain took writes.
  When the head started, the alarm went up, and reads got `UNAVAILABLE the chain may have two histories, and waits for an operator`.
- **Cause.** 0a65127d. `FromCopies` counts every write in the gap as committed, though the copies were made after the crash. It is the case of seed 2011 again, for moved folders.
  Rule C5 says so, and it may be a price worth paying, but neither the account's Cost nor docs/run/deploy.md has it.
- **Runs.** `323a0072` failed 2 of 2, and the control held. `07516e4a` held, and set the write aside, so this is new.
- **Why it cannot be told from a loss.** In one history only the head syncs the write, the power fails, and all folders are copied. In the other, four are archived just before the write arrives, all five sync it,
  the client is answered, the power fails, and the head's is archived. All five are then unpacked. The bytes and the messages are the same. So are the files' times of birth, which tell of the last copying and not the first.
  Sparing a returning folder that is itself a copy would therefore drop an acknowledged write in the second history. Kept data outranks availability, so both halt.
- **The way on.** Status names the node. An operator who knows that every copy was made after the crash keeps the members' history: stop that node, move its folder aside, and start it. docs/run/deploy.md now says so.
  With the default `restart-from`, the chain waits for the late copy and takes its write, unless the node is declared lost.
- **Test.** `test/known/mirror_late_copy_halts_sound_chain.py`. `TestAWriteThatCopiesLackHaltsTheChain` in `test` takes that way on.
