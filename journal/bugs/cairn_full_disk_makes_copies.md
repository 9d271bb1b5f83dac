# Managers that had once restarted on a full disk later called their own folders copies

Scripts: `cairn_full_disk_makes_copies`. **Fixed.**

- **Found by** a new tester of [the fix for abandoned folders](keel_folders_left_behind_fork.md), which caused it.
- **How it showed.** Much later the managers and one node crashed, and its chain took no write until `node lost`.
- **Cause.** A run that could not store its number never tried again.
- **Fix.** It tries at each refresh of its note.
- **Test.** `TestM11ARunsNumberIsStoredOnceTheDiskTakesIt` in `internal/manager`.
- **Cost.** A run whose disk stays full to its end still leaves the next in doubt.
