# Status said that all was well with a manager that could not vote

Scripts: `ops_deaf_manager_all_well`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on ops.
- **How it showed.** Its Raft port was closed. The operator went on to stop the next, and the majority was gone.
- **Cause.** A manager counted as well if it took notes, on its other port.
- **Fix.** Its answer to a note says whether it is at its floor and follows a leader. If not, status has a problem.
- **Test.** `TestAManagerThatCannotVoteIsAProblem` in `internal/manager`.
- **Cost.** `picket status --wait` waits until a restarted manager has heard from the leader.
