# One unreadable key kept the recount from all the hashes after it

No script. **Fixed.**

- **Found by** reading the fix for [economy_miscount_outlives_upgrade](economy_miscount_outlives_upgrade.md).
- **How it showed.** With one key damaged on every replica, the wrong counts in its page and beyond were never mended. This was shown in a test, and not on real processes.
- **Cause.** A page that met damage was thrown away, and read again a minute later.
- **Fix.** The walk passes over such a key, or over the rest of a slot whose keys cannot be listed. The state keeps the first such place, so that a new head knows of it too.
  At its end the walk goes back there, after a minute, and then after twice as long each time, up to a day.
- **Test.** `TestARecountPassesOverWhatItCannotRead` in `internal/protocol/duty`.
- **Cost.** While the damage lasts, the keys after it are read again at those times. Sound keys that follow a hole in its own slot wait for its mending.
