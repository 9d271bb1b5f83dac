# A manager that started late on an abandoned folder lifted the others' doubt, and a chain forked

Scripts: `cairn_late_manager_lifts_doubt`. **Fixed.**

- **Found by** a new tester of [the fix for abandoned folders](keel_folders_left_behind_fork.md).
- **How it showed.** Two managers on their old folders rightly waited. 0.2 s after the third started, three cut-off members served an overwritten value.
- **Cause.** Until it knew its floor, the third told the others that its folder was its own.
- **Fix.** That claim counts only in a request that holds a note, and so comes after the floor.
- **Test.** `TestM11AFolderIsNotOwnUntilItsManagerKnowsItsFloor` in `internal/manager`.
- **Cost.** None that was measured. A starting manager counts one call later.
