# A chain said that it was being restored just after the restore had returned

No script. **Fixed.**

- **Found by** two runs in 40 of another bug's script, on a busy machine. `f1a3a4a` has the same code, and showed it in none of 39.
- **How it showed.** `picket restore` exited with 0, and the next request got `UNAVAILABLE the chain is being restored from a backup`. No data was wrong.
- **Cause.** The head answers a step when it commits (W4). A member opens only when it has applied the last step, and the tail may tell it of the commit later than the head.
- **Fix.** While the newest step in a member's log ends the restore, reads and writes wait for it to be applied, up to their usual deadline.
  The command could have asked every member instead, but a chain is also opened by a head that restores a tag, and by another chain's restore.
- **Test.** `TestNoMemberRefusesOnceARestoreHasEnded` in `internal/protocol/chain`, which showed both the head's refusal and a member's.
