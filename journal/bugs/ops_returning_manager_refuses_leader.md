# A manager that had missed a second replacement refused its leader

Scripts: `ops_returning_manager_refuses_leader`. **Fixed.**

- **Found by** independent testing of `24e875b`.
- **How it showed.** m1 was replaced twice, the second time while m4 was down. When m4 returned it refused m1, which led, and so never caught up.
- **Cause.** A manager refuses a process that has been replaced, and went by its own state alone.
- **Fix.** A replacement says as of which entry its state has it at its address. A later state than the hearer's counts. That of a process which has really been replaced is always earlier.
- **Test.** `TestAManagerThatMissedAMoveTakesTheNewerWord` in `internal/manager`.
- **Cost.** One more field in managers' greetings, which earlier releases pass over.
