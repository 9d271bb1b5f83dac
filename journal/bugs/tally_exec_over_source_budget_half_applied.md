# An EXEC with over 640 KiB of scripts is half applied

Scripts: `tally_exec_over_source_budget_half_applied`. **Fixed.**

- **Found by** a new tester of the fixes, in the part on clients and connectors.
- **Promise.** Q1: going over a limit changes nothing.
- **How it showed.** A `DECRBY` and three scripts of 220 KiB: the wallet paid for three items and got two. The third reply says that the request "changed nothing".
- **Cause.** e20e9245 added `errTooManySources`, and `isLimit` (command/exec.go) lacks it.
- **Runs.** Broken in 2 of 2 at `86546d56`, and the control holds. `07516e4a` applies all of it.
- **Fix.** That limit now aborts the EXEC. So does a script's limit of memory, which the list lacked too.
- **Test.** `TestAnExecWhoseScriptsPassALimitAppliesNothing`.
- **Cost.** None.
