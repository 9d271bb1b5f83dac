# A backup that f1a3a4a took of a split cluster lacked a third of its players

Scripts: `rolling_old_backup_loses_players`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `rolling`.
- **How it showed.** After `picket upgrade` and one split, the old `picket backup`, this release's `--check` and its restore all
  exited with 0. 69 of 200 wallets were nil.
- **Cause.** Nodes let in any command that knew format 8, once, at its hello. That command lists no layout, and every reader then
  believed in even ranges without looking at the rows.
- **Fix.** Two sides. A node judges its caller at each request (`backup.Caller`), and refuses one that knows no moves once the map
  or the chain's own tenure shows a move. The refusal is a reply, so the old program prints the step to take; a refusal at the
  hello would only have closed the connection. The check is repeated when a snapshot's instant is fixed, for a node that no
  manager reaches. And the one function through which `--check`, restore and export read a chain compares its rows and tenure with
  the cut's layout (`agreement`). `--tag` reads one chain, whose rows may all fit a wrong range, so it also compares the number of
  chains with the cluster's, or checks the whole backup if that is another cluster's. We weighed restoring such a backup whole
  from its tenures. The old manifest drops the number of chains at init, by which transfers are routed, and an old archive lacks
  the new chain altogether, so it is refused.
- **Test.** `TestACommandThatKnowsNoMovesIsRefusedOnceAChainSplits` and `TestABackupThatMissedASplitIsRefusedByEveryReader` in
  `test`, with the real programs of both releases.
- **Cost.** Readers of a backup look at each row's key once more. `restore --tag` from another cluster's backup reads all of it.
  No client's request is touched.
