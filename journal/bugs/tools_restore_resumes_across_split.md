# A restore that was carried on after a merge destroyed coins

Scripts: `tools_restore_resumes_across_split`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on the operator's tools.
- **How it showed.** The last sealed chain's nodes died, and two finished chains merged. The second run exited with 0, and 23 to 37 of 200 wallets were wrong. After a split it refused, and the chain stayed sealed.
- **Cause.** A restore carries on by a count of chunks, and the layout decides what the chunks are. The seal named the backup and the cut, but no layout, so the count of one series was applied to another. The managers know of a restore only from live reports, and so allowed the move.
- **Fix.** The seal has a hash of the layout. If that is the layout of `picket init`, and the sealed chains still have their slots, they are filled as they were begun, and all others are left alone. To them the sealed chains were merely down during a move. Any other mismatch is refused. Two other ways were weighed. A mark in the managers' state would stop the move, but needs a format level, and would not make a wrong count harmless. The whole layout in the seal would cover every case, but each chunk's entry repeats the seal.
- **Test.** `TestARestoreCarriesOnAfterItsFinishedChainsHaveMoved` in `internal/tools/backup`.
- **Cost.** A restore needs a new cluster if its cluster was reshaped both before it and amid it, or if `07516e4a` began it in a cluster that has ever been reshaped. `07516e4a`'s command refuses to carry on what this one began.
