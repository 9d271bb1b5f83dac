# After a start with half of the clocks far ahead, scripts get the wrong clocks' time

Scripts: `trace_tied_clocks_give_script_wrong_time`. **Fixed.**

- **Found by** a new tester of the mends to clocks, scripts' time and erasing.
- **Promise.** Up to half of the clocks are outvoted (docs/use/expiry.md). While the time is in doubt, a script that needs it gets `UNAVAILABLE` (docs/use/scripts.md).
- **How it showed.** Two machines of four were two days ahead, and the cluster was restarted. 35 s later every chain gave scripts a `TIME` two days ahead, even under a head with a right clock.
  A script deleted 16 of 16 rentals that had a day left. So it did with three machines, of which one was off and one wrong.
- **Cause.** By reading: with no belief, `publish` takes the latest clock, and turns `Contested` into `Firm` after `SettleTime`. `timeOfDay` (command/scripthost.go)
  takes a firm interval with no start for "a short chain's, whose clocks agree". The latest time is safe for a lifetime, but not for a script.
- **Runs.** `ced8ee35` failed 2 of 2, and the control held. `07516e4a` held 2 of 2, so this case is new. With three machines, one off and one wrong, both failed 1 of 1.
- **Fix.** Such a time now settles to a bound of its own, `Disputed`. Lifetimes count from it as before, and scripts are refused.
- **Test.** `TestTheLaterOfTwoHalvesFarApartNeverBecomesFirm` in `internal/protocol/timeofday`, and `TestADisputedTimeServesLifetimesButNoScript` in `internal/command`.
- **Cost.** Scripts that call `TIME` get `UNAVAILABLE` until a majority of the clocks agrees, or the operator accepts a time.
- **Left** (by reading). Nodes too few for a quorum, whose clocks agree, still give scripts that time, even with the memo of a jump.
