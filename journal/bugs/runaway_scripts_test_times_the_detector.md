# The test of runaway scripts failed on a busy machine

**The test was wrong,** and is replaced.

- **Found by** a whole run of `.ci/run` on `d6ddc0e2`.
- **How it showed.** In `TestScriptsThatRunAwayCostNoLease`, one script's write and read each passed the client's default timeout of 5 s. No view changed. The other 560 jobs passed.
- **Cause.** The nodes ran under the race detector, where that script takes 1.8 s of a core, against 0.2 s without it. `e1856781` takes 3% less.
  The job's three cores had 2.9 more processes waiting, and the host took a fifth of them. That this caused the timeouts is inferred: beside eight busy loops on three cores, the script's wait is 4.95 s.
- **A second limit of the same kind** was the test's context, which gave all of it 2 minutes. It needs 44 s of three cores, and beside six busy loops it ran out.
- **Fix.** The scripts, the flood and both limits are the old test's. Only the clocks are new (`test/spent_test.go`), and on an idle machine they agree with the old one to within 0.3 s for a script.

  | | The old test | Now |
  |---|---|---|
  | Each script, on the checked build | A wait of 5 s | A wait of 5 s, less the head's time in the kernel's queue and the most that the host stole from one core. Also 5 s on the head's cores |
  | The whole test | 2 minutes | 2 minutes in which the cores worked for the cluster or were idle |
  | Each script, on the plain program | Not tried | `TestScriptsThatRunAwayEndSoon`: the same wait, of 3 s, and 0.55 s on cores. They take up to 0.24 s |

  Whatever the machine does, a script's reply must come within a minute.
- **What failed.** The first replacement only gave the checked build that minute, and timed the plain program. Two readers who did not write it named three things that only the old test would catch.
  Each was then put into a checked build, once a script had used its steps:

  | Fault | On idle cores | On cores that other tests kept busy |
  |---|---|---|
  | A stall of 5.5 s | Caught: 6.0 s less 0.1 | Missed: 6.9 s less 3.0 |
  | A stall of 4.2 s beside a script of 1.3 s | Caught: 5.5 s less 0.1 | Missed: 7.2 s less 4.9 |
  | One script made eight times slower | Caught: 6.2 s on cores | Caught: 7.6 s on cores |

- **Limit.** A busy machine hides a stall that is near the bound, since the head's other threads wait for cores meanwhile, and the kernel does not say which wait delayed the reply.
  The old test could not tell the two apart there either: it failed with no fault. Each job of `.ci/run` has cores of its own.
- **With no fault,** beside eight busy loops, both tests passed. The waits were up to 4.95 s, of which 0.15 s at most counted. The first test took 143 s, of which 44 s counted.

A tester who had not written the last version accepted it: as strict as the original on cores of its own, but for 7 to 35 ms, and able to miss a stall on a busy machine.
