# A healthy cluster refused FCALLs, and the writes behind them, when a pipeline was read late

**Fixed.** `07516e4a` has it too, and [a later fix](callers_k34_fcalls_stall_connection.md) made it worse.

- **Found by** a tester of that fix.
- **How it showed.** A client began to read a long pipeline's replies 2 s late. Up to 1,378 of 3,000 requests got
  `UNAVAILABLE the functions cannot be read`.
- **Cause.** `conn.bind` counted its wait for the libraries from the batch's arrival. A call that had lain in the input until the
  node's lease ran out had no time left, and was refused before the chain was asked. That refusal denied later calls their wait too.
- **Fix.** The wait counts from when the call first needs the libraries. Calls behind one that has waited in vain still get no
  second wait, but only until the connection next finds the libraries.
- **Cost.** While slot 0's chain is down, a call that was already late is refused up to 1.3 s later than before.
- **Test.** `TestACallThatLayInTheInputStillWaitsForTheLibraries` in `internal/server`.
