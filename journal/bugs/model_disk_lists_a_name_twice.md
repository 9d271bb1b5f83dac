# The store's model test fails at a power cut

**Mended. The fault was the test's, and not the store's.** `TestAgainstModel` failed one run of CI, whose summary showed only the last of its draws.
Twenty copies side by side then failed five times in three minutes, each with `cannot link ….blob.free`.

The test's disk lists all the names that a file has had, to count its links and to join them after a power cut. A cut amid an offer leaves a file both `N.blob` and `N.blob.free`.
The next start removes the second, and a sweep offers the file again, as it should. The list then had that name twice. So the file seemed to have two links, and the next cut removed the name that it was about to link from.

**The mend** lists a name once. No step, check, limit or seed of the test has changed. The property's seed is drawn anew in each run, which is why earlier runs had passed.
With `-rapid.seed=1745546570877673767` it failed 8 runs of 8 before, and none of 8 after. `TestAFileThatRegainsANameHasItOnce` has the case.

CI's summary now leaves out a property's draws, so that it shows the cause.

**Checked by someone else.** The commit changes no step or check. The old list could only overcount links, which kept the log from writing over a file, so the test now tries more reuse and not less.
On the code before the mend, that seed failed 2 runs of 2, and none of 2 with the mend. It no longer fails on later code, even with the old list, so the small test is what guards the case.
With a probe, each of the 7 times that a file regained a name was an offer of a blob file, and the name was absent just before. So the store replaced no file.
