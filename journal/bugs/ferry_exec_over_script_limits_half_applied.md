# An EXEC is still half applied at four of a script's limits

Scripts: `ferry_exec_over_script_limits_half_applied`. **Fixed.**

- **Found by** a new tester of "Abort an EXEC at each of a script's limits" (`a32f2889`).
- **Promise.** Q1, as that fix reads it: going over a limit changes nothing. scripts.md treats "steps, memory or reply" alike. multi.md links only the limits of commands.md, so these could also be read as one command's failure.
- **How it showed.** A `DECRBY` and a script that grants the item: the wallet paid and got nothing. So it was with a reply over 8 MiB, a string in it over 1 MiB, tables over 32 deep, and a command that reads over 8 MiB. Steps and memory abort the EXEC.
- **Cause.** `isLimit` (command/exec.go) lacks `errCallReadsMuch`, and the script package's `errReplyTooLarge` and `errReplyTooDeep`. By reading, it lacks `errSourceTooLong` too.
- **Runs.** Broken in 2 of 2, and the control holds. `07516e4a` has it too, so the fix was incomplete.
- **Fix.** A script's limits share one type of error, so no list can miss one.
- **Test.** `TestAnExecWhoseScriptsPassALimitAppliesNothing`.
- **Cost.** None.
