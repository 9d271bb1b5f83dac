# MULTI and WATCH

**Decision.** The connection's session queues a transaction, and sends it as one request, which the executor of TXN runs as one log entry.
Keys have no versions. The head keeps a table of the keys that somebody has watched, with the last entry that touched each (rule W9).

**Problem.** `MULTI` failed in every client tried, and redis-py's default pipeline uses it. `WATCH` has to notice a change and change back, to work through
a node that is not the head, over links that all clients share, and to cost nothing when nobody uses it.

## How to tell that a key has changed

Only the last was built. The others fail a requirement outright, so their entries are reasoned.

| Option | For | Against |
|---|---|---|
| Compare a digest of the value | no state anywhere | misses a change and change back; reads a whole collection |
| A version in each key | survives a failover | `HINCRBY` writes one field today, and would write the header too; a deleted key needs a tombstone |
| Search the log since the `WATCH` | survives a failover | reads the disk at the head, for as many entries as the client has waited |
| The head holds each connection's watches | what Redis does | needs `UNWATCH` to reach the head, also when the client's node has died |
| **The head lists watched keys with a sequence number** | nothing to release; forgetting is always safe | a new head aborts every open transaction |

The version that a `WATCH` returns is just the end of the log. I first expected to need the head's identity too. But a `WATCH` is answered only once that
entry has committed, so it means the same at every later head, and a later head's table can only start from a higher number.

**Measured** (one core of a shared machine, so noisy): a purchase's entry costs the head 3 ns more on a chain where nothing has been watched, and 220 ns with a full table.

## What the clients taught

- **A retry can slip past a `WATCH`.** `EXEC` ends the watch even when it fails. ioredis's cluster pipeline answers `TRYAGAIN` and `MOVED` by sending `MULTI` to `EXEC` again,
  which would then run unguarded (read in its source). Redis rarely says `TRYAGAIN`, and Picket says it in every long failover. So a watched `EXEC` that certainly
  did not run replies nil. I first suspected go-redis, but its client without cluster mode returned the error when tried.
- For the same reason a node sends none of its occasional `MOVED`s between a `WATCH` and its `EXEC`.
- Every refusal has to doom an open transaction, also that of a request too large to be read, which never reaches the session.

## One executor

A failed command undoes only itself, back to a savepoint. A TXN is then "undo all on the first failure", and an `EXEC` "go on", over the same draft. A queued command runs just as it
would alone, so a new command needs nothing more to work in a `MULTI`. Two costs were quadratic: undoing, which rebuilds the draft's overlay, and listing a key, which sorts what the request
has changed in it. Both now count against the limit on visits.

## How it is checked

Clerks, in the simulator and in every drill, watch a flag, count a stream's lines, and append one that says how many they saw, while setting the flag to the value that it
already has. Line *n* must say *n*. Five mutants break these rules, and the simulator catches each. With one of them built into real nodes, the `kill` drill found half of all lines wrong. Two connections also take 5,000 random turns here and on a real Redis.

## Before: refusing MULTI

Until then Picket refused transactions, at `EXEC` and with an error that started with `-1`. That was for phpredis 5.3.7, which never recovered from a refused `MULTI`, and hung on a plain `EXECABORT`.
The replies are now Redis's own, and phpredis has not been tried again.

## The finer rules

[The manual](../docs/use/multi.md) has the main ones. These hold too.

- An `EXEC` that only reads, with no `WATCH`, is served by any replica. One that writes or watches has its reply counted toward the 8 MiB. The 4 MiB count 24 bytes more for each word.
- An `EXEC` gets `NOPERM` if a read-only user has queued a function that now writes, and `CROSSSLOT` if its keys, the watched ones included, are in several slots.
- A `WATCH` that fails aborts the connection's next `EXEC`, unless all of that `EXEC`'s keys are in another slot.
- A client that leaves over 64 KiB queued is disconnected after a second if others need the memory. Hundreds of those can delay other large transactions by seconds, but nothing else.
- An `MSET` with an odd number of words is one of the malformed commands that abort the transaction. Redis's error for a `DISCARD` after an `EXEC` would [shift phpredis's replies](bugs/ferry_phpredis_replies_shift.md).
