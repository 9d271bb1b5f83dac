# One large request set off hundreds of failovers

**Decision: a write gets a budget of work under its replica's lock, and runs beside the replica if it needs more.**
The goroutines that serve every chain never wait for that lock.

## The problem

A SADD of 300,000 members to a set of a million caused 1,368 view changes, and errors on other chains (measured from outside, on `b028ebb`).
The head ran it under its replica's lock for seconds. The node's one ticker and its lease links waited for that lock, so the whole node fell silent.
In `TestLargeRequestsCauseNoFailover`, on the same build, the write never took effect at all: its head was removed first.

## Options (reasoned; only the last was built)

| Option | Why not |
|---|---|
| Limit a request to a few thousand names | It refuses what was legal. And size does not predict work: `HGETALL` is two words, and runs at the head when it follows a write |
| Skip a locked replica in the ticker, and nothing more | The other chains are spared, but this head is still removed, each time that it is asked |
| Run the request once outside the lock, to warm the cache | The second run of 300,000 names would still take hundreds of milliseconds |
| **Try under a budget, and run aside on failure** | It wastes at most one budget, 1,024 fields or KiB. An ordinary write pays for a subtraction |

The budget belongs to an event and not to a write, so a thousand writes that a failover has held up do not run under one lock either.

While a write runs aside, its chain logs nothing else. That keeps W1 simple, and it means that the chain's other writes wait.
Its reads go on. At first a write that waited or ran for too long failed. [Now](fair-shares.md) none does (W7).

Applying such an entry is slow on every replica too, so more than 64 KiB is applied outside the lock.

## What was left under the lock

At first the head still entered the entry's changes into its overlay there, and each member marked them dirty. I put that at a tenth of a second, and left it.
Under the race detector on a busy machine it was 440 ms and 130 ms (measured), and the test failed with failovers.
So an entry of over 8,192 changes now stays out of the overlay, the head runs no write until it is applied, and it makes every key of its chain dirty meanwhile.
