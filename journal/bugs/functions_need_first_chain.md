# While the chain of slot 0 is down, whole chains refuse function calls

Scripts: `functions_need_first_chain`. **Open.**

- **Found by** a reading of the manual of `07516e4a`. It promises that whole chains serve reads and writes, and states this refusal too.
- **How it showed.** With all members of slot 0's chain killed, another chain takes a `SET` and refuses an `FCALL`.
- **Cause.** The libraries are stored in slot 0's chain, and a node runs them only under a short lease from it, so that no old code runs
  after a load. A node cannot tell that chain being down from being cut off during a load.
- **Fix.** None has been tried. A load would have to reach every chain ([functions](../functions.md)). The refusals' waits
  [no longer add up](callers_k34_fcalls_stall_connection.md). `EVAL` needs no library.
- **Test.** `test/known/functions_need_first_chain.py`, which is expected to fail.
