# Between regions, a transfer waits too long for held goods

Script: `gauge_distant_wait_outlasts_limit`. **Open.** It loses nothing. `07516e4a` has it too.

- **Found by** a tester of the core, on `a864a0e2`, at round trips of 80, 160 and 220 ms.
- **How it showed.** With a third chain down, it ended after 22 to 26 s. Promise 6 says 15 s.
- **Cause,** by reading. `Courier.carry` counts at most 125 ms for each try, whatever the distance.
- **Not tried,** for lack of time to test a fix. Take that cap from the cluster's timing.
- **Test.** `test/known/gauge_distant_wait_outlasts_limit.py`, which is expected to fail.
