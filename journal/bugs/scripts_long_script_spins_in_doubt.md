# While the time is in doubt, a longer script that uses an undeclared key with a deadline is run again for ever, and never answered

Scripts: `scripts_long_script_spins_in_doubt`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `scripts`.
- **How it showed.** Promise (docs/use/scripts.md): while the time is in doubt, a script that needs a deadline gets UNAVAILABLE. A
  request for a chain in trouble is held at most 1.5 s (docs/use/commands.md, Connections). Steps: a player has a pass that lasts a
  day. Two of three nodes die, and the survivor restarts, so it doubts its clock. A script sums a table of 20,000 scores (under a
  tenth of the steps allowed), and then reads the pass, which has the tag of its declared key. Expected: UNAVAILABLE at once.
  Comes: no reply for as long as the doubt lasts, while the head runs the script over and over on a whole core. --control sums 100
  scores.
- **Cause.** By reading: in `runAfterExpiry` (command/overdue.go), `metDue` without `mayStartOver` gives `ErrStillExpiring`, which
  `call.execute` (server/pipeline/call.go) retries with no deadline. That counts on the key being deleted meanwhile, and in doubt
  it never is.
- **Fix.** The execution records whether the key that stopped it is surely due, or only may be. In the second case a script that is too long to start over gets `ErrMayBeDue`.
- **Test.** `TestALongScriptDoesNotWaitForAKeyThatOnlyMayBeDue` in `internal/command`.
- **Cost.** It goes by the key's alarm, so in doubt a long script is also refused for a deadline that has since been put off.
