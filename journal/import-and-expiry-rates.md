# The rates of import and expiry

`bench/features` times both beside Redis or Valkey, and checks the outcome.

## Import

It copied 17,500 small keys a second. With 256 keys under way, three round trips for each, and a wait for the slowest at the end of every page, latency set the rate.

| Option | |
|---|---|
| Many keys to a TXN | A TXN has one slot, and a page of 1,000 keys has hardly two of the same. It would take a window of some 100,000 keys, or a new command |
| Plain `SET NX`, with no request ID | A retry after a failover would list a key as present that the import itself had copied |
| **Read 64 keys in two round trips, keep 4,096 under way, and overlap the pages** | Chosen. At most 256 keys are large or still being read, so memory is bounded about as before |

On four crowded cores that gave 25,700 a second, and CPU was the limit: 104 µs a key in the nodes, and about 35 in the command.
That profile also showed a map of new keys for the rosters, at about 2.5 µs. It is now a list until a miss needs it.

## Expiry

A million keys took 21 s, since a node's heads deleted 10,000 a second whatever the load.

- **A fixed 40,000 a second failed.** Five nodes on four cores then had no time left, and `DBSIZE`, which asks 80 chains in turn, timed out.
- **The pace now follows the batches.** It aims at 512 keys under way on a node, within 10,000 to 40,000 a second. A batch that takes 13 ms or less gives the full rate,
  and one of 51 ms or more, as across regions, the old one.

On those four cores, 300,000 keys took 3.5 s at 28 µs each. `f1a3a4a` took 6.5 s at 50, and Valkey 9.1, with one copy and no log, 0.8 to 1.2 s.
The higher rate takes about as much CPU each second as the old one did. Other clients' latency during it was not measured.

## On a quiet machine of 32 cores

Each build ran three times, in turn, with 500,000 keys and five replicas on the disk. The import had 20 cores, and expiry 12 at the same time. The host kept a run waiting for 0.1 to 3.3 s of CPU.

| | `f1a3a4a` | `acd926e` | Redis, with one copy and no log |
|---|---|---|---|
| Import, thousands of keys a second | 17.0, 18.9, 18.3 | **77.9, 83.1, 84.3** | takes 258 to 286 as SETs |
| The nodes' µs for each | 291, 253, 258 | 110, 104, 101 | |
| Expiry, s | 10.4, 10.4, 10.4 | **3.0, 3.1, 3.1** | 2.4 to 3.2 |
| The nodes' µs for each | 56, 48, 50 | 33, 31, 30 | |

At that rate a million keys expire in about 6.2 s, within the aim of 7. **The import misses its aim of 150,000.** The nodes took about 9 of the 20 cores, so something else limits it:
the keys under way, the nodes' windows of writes, or the checkpoint's syncs after each page. Which of them was not found out.

## Independent testing

An import of 120,000 strings and 30 large hashes was killed six times, interrupted once, and then lost a node. Every string was right at the end, and every hash had all its fields.

**An import now delays other clients more, for half as long.** One client read and one wrote, a request at a time, while five nodes, Redis and the import shared three cores. There were 120,000 keys, and two runs each, in turn.

| | Took, s | Read p99, ms | Write p50 | Write p99 |
|---|---|---|---|---|
| Import, `f1a3a4a` | 12.6, 13.5 | 8.7, 7.8 | 12, 14 | 41, 46 |
| Import | 6.4, 6.4 | 11.7, 13.1 | 23, 20 | 62, 56 |
| Import with `--parallel 1024` | 5.2, 5.8 | 7.1, 9.6 | 13, 24 | 42, 50 |
| Expiry, `f1a3a4a` | 3.1, 3.1 | 13.2, 13.3 | 9, 9 | 89, 86 |
| Expiry (four runs) | 1.1 to 1.4 | 10.2 to 14.4 | 15 to 24 | 37 to 51 |

No request was refused. With so few cores both builds use all of them, so this does not show what clients of a large cluster would see.
