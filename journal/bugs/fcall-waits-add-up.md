# A long pipeline of FCALLs is refused slowly while slot 0's chain is down

**Fixed:** see [the second account](callers_k34_fcalls_stall_connection.md).

**Who can meet it.** A client that has many `FCALL`s under way on one connection, while its node cannot read the chain of
slot 0. 600 calls of 500 bytes took 14.3 s to get their `UNAVAILABLE`, where as many `SET`s to that chain took 1.3 s.
The connection's other requests wait behind them. Nothing is lost or reordered.

**What to do.** Bring that chain back. To keep other requests quick, give `FCALL`s connections of their own.

**Cause.** `conn.bind` waits for the catalog anew in each batch, and the socket is not read meanwhile.
`awaitMap` avoids the same sum with `backedUp`.
