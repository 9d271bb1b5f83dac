# While the chain of slot 0 is down, whole chains refuse function calls

Scripts: `functions_need_first_chain`. **Open.**

- **Found by** a reading of the manual of `07516e4a`. It promises that whole chains serve reads and writes, and states this refusal too.
- **How it showed.** With all members of slot 0's chain killed, another chain takes a `SET` and refuses an `FCALL`.
- **Cause.** The libraries are stored in slot 0's chain, and a node runs them only under a short lease from it, so that no old code runs
  after a load. A node cannot tell that chain being down from being cut off during a load.
- **Fix.** None, for the reason below. The refusals' waits [no longer add up](callers_k34_fcalls_stall_connection.md). `EVAL` needs no library.
- **Test.** `test/known/functions_need_first_chain.py`, which is expected to fail.

## Calls and loads cannot both go on

This is reasoned, and no code was tried. Take a node N of another whole chain, and two runs in which the managers have no majority.

1. The chain of slot 0 is killed.
2. That chain is whole, but it and one client are cut off from all else. The client loads a new library.

N gets the same messages in both. If it serves calls throughout the first, it serves the old code throughout the second. So the
second's load must not be acknowledged while the cut lasts, however long it waits. And the chain of slot 0 cannot tell the second run
from a third, in which N's chain is dead. So either calls stop while slot 0's chain is down, or loads stop while any other chain is.
Promise 4 cannot hold for both, wherever the libraries are kept: what a load must reach and what a call must reach have to meet.

| Shortcut | Why it runs replaced code |
|---|---|
| Keep the last copy, or lengthen its lease | Run 2. A longer lease is safe only if each load waits it out, and it still ends |
| Keep it once the managers say that the chain is down | A load may have been acknowledged after N last read, and before the chain fell. An idle node renews nothing |
| Take the newest copy of any node | A load is acknowledged once leases have run out, whether or not a node has read it |

## What the proof leaves open

The refusal can be moved or narrowed, by giving loads more to reach. Neither way was built: each changes the protocol, and needs format 10.

- **Every chain.** Calls then need only their own, and one chain that is down stops all loads ([functions](../functions.md)).
- **The managers.** A load records its digest with a majority before it is answered, and a node that cannot read slot 0 leases that
  digest from them. That mends the script's case, in which the managers are up. But loads then stop without a majority, and a rebuild
  of the managers or a restore has to bring the digest back.
