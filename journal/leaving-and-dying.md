# Leaving and dying, as clients see it

**Decision.** A node that is asked to stop moves itself off the head of its chains, leaves them, and then tells its clients with MOVED for up to three seconds.
A client whose reply is 0.3 s overdue asks other nodes for the layout, and gives the request up once all chains have gone on without that node.
The Go client and `picket bench` share all of this, in `internal/net/near`.

## A planned stop

**The problem.** On 135 machines each SIGTERM failed 36 to 116 reads. The node closed its sockets 50 ms or so after it had left its chains, and no client had been told.

| Option (reasoned) | Verdict |
|---|---|
| Only have clients retry | Enough for ours. A stock client first spends its retries on the same address, which takes redis-py over a second |
| Wait a fixed time before closing | A node forwards without complaint, so a stock client learns nothing from it |
| MOVED to the connections that have asked for the map | go-redis asks on one connection of its pool, and writes on others |
| **MOVED for everything to those, and now and then to all others, until they fall quiet** | Chosen. A client with no cluster mode may get a MOVED for one slot a second, in the three seconds before it loses its connection anyway |

We believed that go-redis never asks for the map after a failed connection. Version 9.24 does, and its test passes without the MOVED too.
Three restarts under redis-py 4.3, one run each:

| Slowest request, and errors | `89e0f57` | Now |
|---|--:|--:|
| Reading from heads | 1.2 s, 2 | 1.1 s, 0 |
| Reading from replicas | 1.1 s, 1 | 0.06 s, 10 |

The errors of the last row are an `IndexError` in redis-py. It takes turns among replicas with one counter for each head, and a MOVED leaves it a shorter list for that slot.

**What we had not expected.** The first run of the test with go-redis failed on INDOUBT. A head that is removed cannot learn whether its last entries committed (R5).
The Go client and `bench` send such a TXN again, so no run had shown a failed write. We could have had the head hold new writes and finish the old before it asks to leave, which is a new state
for the replica. Moving it to the end first uses a view that balancing already makes, and the simulator already tries. It costs one more view for each chain that the node heads.
The test then failed once more in the same way, where a head was replaced to even out replicas. So a replacement begins with that move too. Dropping a member that is one too many, as after lowering `replicas`, still does not.

On busy cores the test still failed 5 times in 12, with a chain shut for most of a lease. A replica that had just been replaced came back for the place of the node that was leaving,
and had a promise out to that node, whose hand-back goes only to members. A learner now calls itself level only when no promise binds it, and 12 runs of 12 passed.

**A node that returns** joined each chain as soon as that chain's keys were loaded, and so served reads, and was the tail, while its loaders still had most of its cores.
It now joins when all are loaded. Its chains are a member short for longer, by half of the loading time on average (reasoned).

**Measured,** one run: six nodes with 40,000 players were restarted in turn under 20,000 operations a second, all on the same five cores. No request failed, the only errors were ten MOVEDs, and nothing was copied.
The p99 of the 26 s was 4.4 ms for reads and 20 ms for writes. In the calm seconds it was 1 and 4 to 8 ms, and in the worst 10 and 29 ms. These nodes loaded their keys in under a second, so this says little about a long load.

`bench` sends a read elsewhere if it lost its connection or never had one. The error is still counted, and the read still counts as late. A read that a node refuses still fails.

## A silent death

**The problem.** Views changed in under a second, but the slowest write took 2.1 s: the client's own timeout.

| Option (reasoned) | Verdict |
|---|---|
| A timeout of 1 s | A node may hold a request for 1.5 s, and a busy one for longer. Sending those again is how a slow head collapsed |
| Send the write to a second member as well | The same load, and just when there is least room for it |
| **Ask others whether the node is still a member** | Chosen. Nothing is sent again unless the managers have given the node up too. A client asks at most twenty times a second |

At first it was enough that the request's own chain had gone on. `drill moment` showed the mistake: a healthy node had just been replaced in one chain, and was forwarding a request to it
while that chain was half told. The client took the node for dead, and failed 66 requests of chains that were whole.

**Measured** with `BenchmarkSilentDeath`: seven nodes, 10,000 operations a second, and nftables dropping every packet of one node's ports. Five cores of a shared machine.

| Slowest write | `89e0f57`, three runs | Now, five runs |
|---|--:|--:|
| Go client | 2.01 to 2.02 s | 0.93 to 1.02 s |
| `picket bench` | 2.01 to 2.02 s | 0.93 to 1.05 s |
| A plain client, through a node that forwards | 1.40 to 1.42 s | 0.92 to 1.03 s |

What remains is the lease (L3). `bench` failed 730 to 1,090 reads before, and fails 130 to 700 now. In the two runs where we looked, all of those were the nodes' own TRYAGAIN.
