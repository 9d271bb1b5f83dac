# Functions

## The problem

`FUNCTION LOAD` needs state that the whole cluster shares, and Picket had only state of one slot. Once a load has been
answered, no later call may run the older code. The code must outlast restores, and calls must go on without the managers.

## Where the libraries are kept

Only the last option was built. The comparison is reasoned.

| Option | For | Against |
|---|---|---|
| At the managers, sent with the map | No chain matters | A node that is cut off from the managers still serves, so a load would have to wait for it. Backups need a new path |
| A row in every chain, as [scripts.md](scripts.md) proposed | A call needs only its own chain | A load writes to hundreds of chains, fails if one is down, and can end half done. Merges and restores must reconcile versions. A node must know `no-writes` before it picks a replica |
| **One value in the chain of slot 0, which nodes hold under a lease** | A load is one compare-and-swap. Stored as the receipt of the empty ID, it needs no change to copies, backups or restores | Every `FCALL` needs that chain to be readable. A load takes a second. Each calling node asks that chain four times a second, across cells |

Slot 0 never moves, since a split gives away upper slots and a merge goes to the chain before.

A node uses its copy for 1 s from before it asked for it, and renews it in the background after 250 ms. An edit is
answered 1 s after its commit, plus drift. During that second two nodes may run different versions, and a call that was
sent before the answer may run the old code after it. A queued call is bound at its `EXEC`.

## Other choices

- **The node that the client reached adds the source to the request,** as for `EVALSHA`. A TXN's digest leaves it out.
  An unknown function travels too, as an error in the source's place, so that a repeat finds its receipt after a `DELETE`.
- **A call that cannot be bound is refused by its run,** and not at once. Only then are the later writes of its pipeline refused with it.
- **The body runs in every call.** Kept closures would be quicker for a large library, but would carry one tenant's data to the next.
- **An edit that is already made succeeds once at each node.** redis-py sends it to every master and fails on any error,
  while a plain client expects `already exists` the second time. Both now see what Redis gives them.
- **The importer only names libraries.** Copying would replace shared code, and would not follow `--rewrite`.

## What failed

- The catalog's read took the short path for one user's key, which found no fields, so a load seemed to vanish.
- An unbound `FCALL_RO` ran its *name* as a script on the path of gathered reads. The test of a restart showed it.
- The fuzzer's first seed crashed `Bind` with `FCALL txn` as a step, which the parser had taken for an ordinary call.
- The slow log would have shown a tenant the start of a library (found by reading).

The simulator sends no functions. The lease has a test of its own, with lost and late messages and drifting clocks.

## Cost

Measured with `REQUESTS=50000 bench/scripts`: three rounds, each request a TXN, with the cluster and the client on three
cores of a machine with a load of about 15, and the data in memory. CPU is that of all five nodes. The totals were checked.

| | µs of CPU | Requests a second |
|---|---|---|
| A purchase as three steps | 72, 87, 67 | 30,400, 15,600, 34,100 |
| As a script | 77, 69, 66 | 28,400, 16,300, 33,100 |
| As a function | 68, 74, 68 | 32,300, 15,600, 31,100 |
| As one of a library's 50 functions | 96, 86, 81 | 23,700, 13,900, 28,300 |
| A computed update of one value, as a script | 40, 30, 39 | 23,800, 22,900, 51,000 |
| The same as a function | 40, 28, 45 | 20,800, 22,200, 41,300 |

A function cost 0.85 to 1.03 times the TXN, and up to 1.34 times in the larger library, against an aim of 1.5. The plain
TXN always runs first, on a cold cluster, so these ratios flatter the others: a function cannot really be cheaper.

The benchmark has since gained a warm-up, and runs the plain TXN both before and after the others. The table predates that.

## Independent testing

One run on five nodes with two replicas, without load.

- **Held:** libraries that recurse, fill memory, register too much or forge a reply as they load; 40 loads at once; 20 rival
  loads of one name, of which one won; a node that was cut off from slot 0 during a load, which refused calls; erasing a tag
  of slot 0; the order of a pipeline's writes while that chain was down; and `restore --chain 0`.
- **Mended:** once its library had grown, the repeat of an applied TXN of 40 calls got the final `ERR request exceeds maximum
  allowed size`. That error now travels in the source's place, so the receipt is found first.
- **Open:** [the waits of a long pipeline add up](bugs/fcall-waits-add-up.md).
- `restore --chain 0` took every chain back to the backup's code. It now [takes a node's copy](bugs/restore_rolls_back_functions.md).
- **Not tried:** regions, TLS, and functions with expiry, a full disk or damage.
