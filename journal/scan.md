# Which keys SCAN must return

**Problem.** `SCAN` names no key, so a client decides from the cluster map which slots an address answers for, and
never learns if it was wrong. Both of a node's ports used to scan the chains that the node heads. That suits clients
that visit every master. But valkey-glide, set to prefer replicas, scans a replica and then ticks off its master's slots.
In Redis a replica has exactly those. In Picket a master heads many chains, each with different replicas.

**Options for the replica port.**

1. *The chains that the node is a replica of* (reasoned). This was the first guess, and needs no forwarding. It fails once there
   are more nodes than a chain has members, because a client that thinks in shards credits the replica with its master's
   other chains. `CLUSTER NODES`, which gives a replica one master, invites the same belief.
2. *Refuse* (reasoned). It is safe, but a client that prefers replicas could not scan at all.
3. *Every chain* (reasoned). It is always complete, but a tour of 400 replicas would read the whole store 400 times.
4. *All the chains of each master that the port is listed under.* Chosen: it is the least that fits every reading of the map.
   Chains that the node lacks are forwarded, a page at a time. The price is repeats, which Redis's `SCAN` allows.

Measured with valkey-glide 2.5.3, 200 keys and 40 chains:

| | Distinct keys | Keys returned |
|---|---|---|
| Before, 7 nodes and chains of 3, replicas preferred | 149 | 149 |
| After, the same | 200 | 775 |
| After, 5 nodes and chains of 5, replicas preferred | 200 | 325 |
| Before or after, masters only | 200 | 200 |

## Heads that move during a tour

**Problem.** A chain may move from a master that the client has yet to visit to one that it has finished, or to one that its map lacks.
Measured: one planned restart cost a tour 7 keys of 40, with no error. We had "proved" that no server could help, and
[the proof was wrong](bugs/known_scan_tour_misses.md): it forgot that `SCAN` may repeat keys.

A tour is complete if each master covers all that *the client's* map gives it. That map may be older than the node's, or newer.

**An older map: who remembers** (all reasoned).

1. *The node, in memory.* A restart is the very case. On its disk, it fails when the disk is empty or old.
2. *Nobody: a master covers every chain that it holds.* On five nodes every tour would read everything five times, and a node that has dropped its copy still fails.
3. *The managers, as a set of slots for each node.* It survives splits unchanged. But an update to the map carries only the chains that changed, and this would need deltas of its own.
4. *The managers, as a list of former heads for each chain.* Chosen. It is empty in a quiet cluster, and otherwise adds a name or two to a record that has just changed anyway.
   It speaks of the chain's slots, and too many names cost only repeats. So a split copies the list, and a merge takes both lists and the head that gives way.

**An older map: when to forget** (reasoned).

1. *Never.* No tour is ever short, but after the first deploy every tour reads most keys several times, for good.
2. *After an hour.* A tour of a billion keys outlasts that, and would be short in silence.
3. *A time in the cursor,* so that an old scan can fail. Each master's scan starts afresh at 0, so it cannot tell of the tour.
4. *After an hour, and only once no node has served `SCAN` for ten minutes.* Chosen. Nodes say in their reports that they are being scanned, so a tour that runs keeps what it needs.
   A new leader has heard of no scan, and so waits the hour again. The price: a job that scans more often than every ten minutes keeps the repeats. Such a job should use `PICKET SCAN`.

What is left is a client that has not read the map for an hour, or a long tour that stands still for ten minutes. No node can tell either from a new tour.

**A newer map.** The first design missed this. The client may hear of B's promotion from a third node before B does, while the old head has left its list.
So before a node skips a chain, it asks the leading manager for the newest version (the question of W5), and waits for that map.
If no leader answers, it covers every chain that it is a member or a learner of, since only those can get it as their head. Pages in the middle of a chain ask nothing.

**Measured** with redis-py, on five nodes and 40 chains with a key each. Four clients toured for 100 s, with pauses of up to 2 s between masters, while a node or a manager was stopped or killed every four seconds. One run each, on a shared machine:

| | Complete tours | Errors | Silently short | Keys returned for each tour that ended |
|---|---|---|---|---|
| `f1a3a4a` | 990 | 20 | 33 | 40 |
| With former heads | 409 | 17 | 0 | 97 |

**`PICKET SCAN`** walks all the slots in order and forwards what it must, so it does not depend on the map, and repeats nothing.
It is also the request that nodes forward, which made it nearly free to offer. `TestScan` kills its node half-way.

**KEYS** follows `SCAN`. Redis never repeats a key there, but clients send it to the masters of a map that may be old, and a repeat is the lesser harm. `RANDOMKEY` need not be complete.

**DBSIZE** counts only the chains that the port is listed for. Clients add up masters, so a replica's figure is merely what it holds.
A count cannot be repeated harmlessly, so it leaves former heads out, and a sum is exact only while no head moves.

## Independent testing

**A tour was silently short after a restart of everything.** A node leaves out the address of a head that has not reported (I8), and left that chain out of `CLUSTER SLOTS` with it.
With two chains on six nodes and one head still off, a tour gave one key of two and no error, also if it began after that head had come back. `f1a3a4a` failed to connect, and then gave both.

| Option (reasoned) | Verdict |
|---|---|
| Refuse `CLUSTER SLOTS` meanwhile | No client could start while one node is off |
| List another member as the master | It would not know that it has to cover the chain |
| **The node lists itself, and covers the chain as a former head does** | Chosen. `DBSIZE` is refused meanwhile, since the sum would be short |

The node keeps that in memory. So a tour can still be short if that node restarts again between the client's reading of the map and its visit, or if the tour visits replicas.

**Held,** with 32 chains of three on eight nodes and 3,000 keys: `SCAN`, `KEYS` and the sum of `DBSIZE` with the managers frozen, dead, or one of three. Each key then came three times, and the first tour after the freeze took 2 s in place of none.
A sum of `DBSIZE` was 2,632 just after a planned restart, while heads were moving, as the manual allows.

## What a master covers

These rules lie behind the limits on [a tour of the masters](../docs/use/commands.md#scans).

- A node goes on covering a chain of which it has headed any slot until the chain has been unchanged for an hour, and nobody has sent `SCAN` for ten minutes.
  So a tour may take any time, if it begins within an hour of reading the cluster map, and after that hour never pauses for ten minutes.
- A node that is in touch with no leading manager covers every chain that it holds.
- After a restart of everything, a node lists itself as the master of each chain whose head has not come back, and covers that chain as one that it has headed.
- Start a tour again if the client's map lacked some slots. A node that is new, or has lost its folder or address, [covers every chain](libraries.md#tours).
- `picket manager rebuild` forgets who headed what, so after it every node counts as a former head of every chain.
- For node-redis, every master also covers [each chain that has former heads](bugs/apps_node_redis_scan_misses_keys.md).

While a node covers more chains than it heads, `KEYS` reaches its limit sooner.
