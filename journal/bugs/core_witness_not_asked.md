# A manager took its floor without asking witnesses that were running

No script. **Fixed.**

- **Found by** reading the code, in independent testing of `283f004`.
- **How it showed.** Two managers on empty disks and one that had missed some views elected a leader, where M3 says that they wait. Only the nodes' alarm (M4) was left.
- **Cause.** A manager that starts knows no node's address until that node calls. Its one try at each witness failed at once, and the other managers' answers were then enough.
- **Fix.** It gives a witness as long to call as it would give it to answer, before that try.
- **Test.** `TestWitnessesAreHeardThoughEveryManagerAnswers` in `internal/manager`.
- **Cost.** A manager that starts while a witness is dead takes 0.6 s longer, as it did while one was cut off.
