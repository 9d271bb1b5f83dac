# Steps that their routing key had turned away could still run

Scripts: `again_turned_away_steps_still_run`. **Fixed.**

- **Found by** a new tester of the fix for [the earlier bug](trades_final_refusal_later_runs.md), which had left it.
- **How it showed.** A TXN with an unknown `EVALSHA` got a final `IDERASED refused` from its routing key's tag. With its source
  and another routing key, it ran.
- **Cause.** That refusal was stored under the digest of the steps without their source, which no request that can run has.
- **Fix.** Such a TXN gets `NOSCRIPT`, for that attempt only.
- **Test.** `TestStepsWithNoSourceAreNotTurnedAwayForGood` in `internal/command`.
- **Cost.** None.
- **Left.** 07516e4a does not read the stored refusal, so a roll-back brings the earlier bug back.
