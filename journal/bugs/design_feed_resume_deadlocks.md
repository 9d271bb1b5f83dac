# Saved cursors could wait for each other for good

Scripts: `design_feed_resume_deadlocks`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `design`.
- **How it showed.** A reader that was stopped between a split and its merge never got another line.
- **Cause.** `Follow` did not count the cursors that it was given as passed. We found a second way: a page that was held back did
  not tell of the chain for which it waited, so a list that lacked that chain never grew.
- **Fix.** It starts from the given cursors, and a page that is held back still starts the chains that it names.
- **Test.** `TestFollowResumesBetweenASplitAndItsMerge` in `client`.
- **Cost.** None.
