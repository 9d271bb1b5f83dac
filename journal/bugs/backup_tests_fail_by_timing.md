# Tests of backups could fail on a busy machine

No script. **Fixed.** The faults were in the tests.

- **Found by** running `TestKillsAndDamage` with many seeds on starved cores, and by reading the tests.
- **How it showed.** On S3, if the first backup was killed before its end, the next was refused: "another backup is being written".
- **Cause.** The test removed the server's folder, and the server still knew the files' names. Its seed gives the first backup 1.46 s, which is nearly always enough.
  Three more were found by reading. A test that waited for an hourly archive's first cut waited for ever if that cut came before the wait began, or was missed.
  And the rounds in which the test made a gap could all be ones that the cut had covered.
- **Fix.** Each try has a new location. `startRounds` counts from the archive's start, and starts another after a missed cut. The gap is made in rounds that came after the cut.
- **Test.** `TestKillsAndDamage`, and the others that use `startRounds`, in `internal/tools/backup`. No check was taken out.
- **Cost.** None.
