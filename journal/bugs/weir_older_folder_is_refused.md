# A follower refuses the folder of an unreleased build

Scripts: `weir_older_folder_is_refused`. **No fix is needed.**

- **Found by** a tester of [the rule for moved slots](sieve_running_follower_deletes_dropped_slot.md).
- **How it showed.** With a `--dir` of `e1856781`, the follower asked for `--same-source` though nothing had moved. Nothing was lost.
- **Cause.** That build recorded no epochs, so its folder cannot show that no slot has moved.
- **Why it stays.** `e1856781` was never released. A folder of `07516e4a` has a rule of its own.
