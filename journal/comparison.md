# Setting up etcd and Redis fairly

A ratio over a badly configured peer is worthless, so each choice below went the peer's way.
[compare/README.md](../compare/README.md) has the set-ups that came out of it.

## How often Redis is told to WAIT

`WAIT` blocks its connection, so it matters where it goes. Measured at 30,000 operations a second on four shards, in
two alternating pairs of 3 s runs on a busy machine:

| | Write p50 | Loading 2,000 players |
|---|--:|--:|
| A WAIT after each flushed batch | 711, 1,269 ms | 15, 17 s |
| One WAIT at a time, shared by all that gathered during the last | 15, 8 ms | 3, 4 s |

I had taken the first for generous, since it already spares most writes a WAIT of their own. But batches came faster than
Redis could confirm them, and queued. It would have understated Redis many times over, and I noticed only because loading was slow.

One early cluster never confirmed four replicas. My guess is that Redis had moved a replica to a primary that had none
yet. Replica migration is off now, every primary is checked for four, and it has not happened since.

## What a player is in etcd

Reasoned, not measured. A key for each item makes an inventory a range read of a hundred keys, so each inventory is one
packed value of about a byte an item, without the names that Picket and Redis store and send. etcd cannot add to a
number, so a purchase is a compare-and-swap. The client keeps each player's last values and queues its own writes to one
player, which makes that one round trip with no conflicts. Several back ends sharing players would do worse.

## Not done

The default number of shards (one for every two cores) is a guess. [A later search](final-figures.md#valkeys-best-set-up-measured) found that fewer cost Valkey less.

## Kvrocks

Kvrocks 2.14 runs the workload with Valkey's function, once the generator takes a function's `OK` as a bulk string. It has had only a trial: 1,000 players at 3,000 operations a second for 2 s, on three busy cores and a RAM disk.
The ledger was correct, and reads had a p99 of 4.6 ms. **Writes had a median of 0.96 s and a p99 of 2.0 s,** though in an earlier trial its functions took 0.1 ms. So the time is presumably `WAIT`'s, for replicas that confirm only now and then.
Its `INFO` gave the generator no CPU time. Neither was looked into, so there is no fair comparison yet, and none with idle players.
