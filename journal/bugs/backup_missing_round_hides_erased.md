# Missing recent changes hid an erased player from a restore's list

Script: `backup_missing_round_hides_erased`. **Fixed.**

- **Found by** independent testing of `96b4ed3`.
- **How it showed.** An archive was copied without `recent/`. A player who was erased after its newest cut came back unlisted, with exit code 0.
- **Cause.** The list was made from the files that were there, and not compared with `count/`.
- **Fix.** It is compared, whichever cut is restored. The restore goes on, says that others may come back too, and exits with 3.
- **Test.** `TestMissingRecentChangesMayHideAnErasure` in `internal/tools/backup`.
- **Cost.** A few more listings.
