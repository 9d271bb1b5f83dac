# Clocks 3 s apart at a start refuse every script that asks for the time

Scripts: `maps_small_skew_refuses_script_time`. **Fixed.**

- **Found by** a new tester of the mends to [the clocks' vote](../clock-votes.md).
- **Promise.** Up to half of the clocks are outvoted, and a restart needs no operator. A script's `TIME` is refused only after a jump (docs/use/expiry.md, Wrong clocks).
- **How it showed.** Two machines of four were 3 s ahead, and the cluster was restarted. 40 s later all 16 chains answered `UNAVAILABLE` to a script that calls `TIME`. Status does not mention scripts.
- **Cause.** `timeOfDay` in `command/scripthost.go` takes any interval that has a start for a jump. Since 9f485e29 a small skew gives one too, for as long as it lasts.
- **Runs.** `0675b329` failed 2 of 2, and the control held. `07516e4a` and `30b80fc0` held, so this is new.
- **Fix.** Only an interval of 10 s or more is a jump. In a narrower one a script gets the interval's end, as lifetimes do.
- **Test.** `TestAScriptGetsTheTimeFromClocksAFewSecondsApart` in `internal/command`.
- **Cost.** As in `07516e4a`, a script's time may be ahead by the skew.
