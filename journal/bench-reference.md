# The benchmarks in full

[The manual](../docs/run/benchmarks.md) says what a user needs to run `picket bench`. This file has what a maintainer
needs: every named measurement, the generator's insides, and the steps for many machines.
[load-generator.md](load-generator.md) has the reasons for its design.

## Named measurements

`bench/features` times `picket import`, expiry, changed scores, ranks and transfers on an idle cluster, beside Redis or Valkey, and also a restore.
`bench/writes` gives the nodes' CPU for a `SET`, a `MULTI`, a script, a purchase, a save, a transfer and a lone write, over TLS and as a tenant.
`bench/regions` times purchases, reads, the hot key and a region's loss in [three regions](../docs/run/regions.md).
`bench/bare-disk` gives the disk the writes of `real-saves` with no Picket. Run it first: no cluster on that disk keeps the write limit more often than it does.
`bench/limit/run.py peak 'peak picket'` gives the least CPU that the job needs, by a [yardstick](limit.md) that does nothing else, and then Picket's. `make limit` builds it.
`bench/idle 12 200` gives the CPU, packets, memory and disk of [an idle node](pair-leases.md), among 12 with 200 chains.
`bench/expiry` runs the workload while a million keys [run out together](expiry.md#a-million-keys-at-once).

`bench/measure` starts a new cluster of five nodes and 400 chains for each name, measures for 45 s after 10 s of warm-up, and removes the cluster.
Run it with no name to see its settings. At full size it needs about 32 cores, 45 GB of memory and tens of GB of disk.

| Name | What it runs | `--cache` |
|---|---|---|
| `many-players` | The peak, with `--players 2000000 --save-bytes 256 --hot-shift 10s` | 8 GiB |
| `real-saves` | The peak, with `--players 100000 --hot-shift 10s` | 512 MiB |
| `every-minute` | `real-saves` for [thirty minutes](thirty-minutes.md). It prints each minute's latencies, CPU, memory, disk and stolen time, and profiles of the first and last third | The default |
| `real-saves-disk` | The same, while the nodes' files are dropped from the page cache ten times a second (`posix_fadvise`, which does not drop mapped pages). It prints the device's reads for each save read | 512 MiB |
| `starved` | `many-players` with too little memory | 512 MiB |
| `mostly-idle`, `cold-logins` | `many-players` with `--idle-percent 90`, while the nodes' files are dropped from the page cache each second. The second adds 5,000 logins a second, by any player | 1,100 MiB |
| `restart-one-idle`, `restart-all-idle` | The restarts below, with those players. The files leave the page cache while the nodes are down | 1,100 MiB |
| `restarts-idle`, `restarts-idle-tenfold` | One node restarts, and then every process is killed and started. 20,000 players are active, of 200,000 or of 2,000,000 | 128 MiB |
| `logins-alone` | 5,000 logins a second by idle players, on a single node. It prints each one's CPU time and reads | 100 MiB |
| `shallow-35k`, `shallow-100k`, `shallow-300k` | `many-players` at those rates with `--lanes 64`: 64 connections to each node for reads, and 64 for writes | 8 GiB |
| `shallow-4000` | `many-players` at 150,000 a second, on 4,000 connections with one request each. `shallow` runs all four, and loads the players once | 8 GiB |

These vary `many-players`, unless they say otherwise:

| Name | What differs |
|---|---|
| `highest` | Searches for the highest rate within the limits |
| `write-heavy`, `no-skew` | Two reads for each write at 300,000 a second; all players equally popular |
| `reads-alone`, `writes-alone` | Only reads, or only purchases and credits, with 16,384 operations in flight |
| `thousand-clients` | 100,000 a second, on 1,000 connections with one request each |
| `thousand-clients-one-node` | The highest rate of reads that a single node serves to 1,000 such connections. It gets a third of the cores, or `CORES` |
| `repeats` | Half of the writes are sent twice, and a tenth of those 30 s late |
| `collectors`, `credit-all`, `logins` | A [job](#jobs) runs beside the peak: 200 turns, 50,000 credits or 2,500 logins a second. `logins` varies `real-saves`. With `RATE`, the job's rate changes in proportion |
| `restart-one`, `kill`, `restart-all` | After 5 s, one node gets SIGTERM and is started at once; one is killed and started 4 s later; or every node and manager is killed and started at once. They print each second's p99, and the time to recover |
| `overload`, `overload-real-saves`, `overload-starved` | Takes `RATE` as the best rate, or finds it with a closed loop. Then offers half of it, twice it and half again, and prints the throughput kept, the errors, and the time to recover |
| `grow` | Offers `RATE`, or half of what a closed loop delivers. Meanwhile it doubles the nodes and the chains, and goes back. It prints each phase's p99 beside the usual one, the failed requests, and how long the moved slots' writes were held. With 16 cores or more, each node gets its own |
| `memory` | Loads a million players without saves into a single node, reads them back, and does it again. It prints what each further player added to the resident size, request IDs and garbage included. With few players that is mostly noise |
| `small-saves` | 100,000 players, which load in seconds |
| `hot-key` | One counter, read on all five replicas with and without 50,000 writes a minute. It runs `picket-lab hot-key`, which works on any cluster |
| `few-players`, `light` | 20,000 players of full size at the peak; 1,000 at 2,000 a second |
| `lone-write` | One purchase or credit at a time, on an otherwise idle cluster |
| `tail`, `all`, `tail-flood`, `all-flood` | Reads of one chain whose nodes are pinned to a few cores each, from the tail or from all five |

`ROUND_TRIP=1ms` adds that much between the nodes, and nothing between them and the clients. The run then has a network namespace of its own, whose firewall sends
the nodes' connections through `picket-lab relay`. That needs `nft` and `ip`, works on any build, and costs the nodes no CPU. The relay's own wake-ups come on top.

In the summary, latencies are p50/p99/p99.9/max. The device's bytes are the nodes' own during the measurement, from `/proc`, and memory is sampled five times a second.
View changes are counted over the whole life of the cluster. The time to recover ends at the first of three seconds in a row that each
keep both limits and deliver 90% of the rate. A run that outlasts `LIMIT`, or nearly fills the disk, is stopped and reported as failed.

## The workload

An inventory's size is log-normal, up to 2,000 items. The most popular player gets 3% of the traffic. A purchase is a REQUIRE, a DECRBY, an HINCRBY and an SADD.

Players buy from a catalogue 2% larger than the inventory they start with, and earn a little more than they
spend. So sizes hold however long the run, and declines stay rare. Sizes go by a player's popularity and are
the same in every run; the keys, the data and the order of events come from the seed.

### Jobs

`--job` adds other traffic from the end of the warm-up, at `--job-rate` turns a second. With `--job-again` it starts over when it is done. Its answers are checked like any other. It has
connections of its own and is reported apart, so the main figures are those of the ordinary players, though the servers' CPU time includes the job's.

| Job | A turn |
|---|---|
| `credit-all` | Credits one player, until each has been credited once |
| `logins` | Reads one player's wallet, whole inventory, all entitlements and all saves, until each has logged in once |
| `collectors` | One of eight more players, with 20,000 to 55,000 items, reads the whole inventory, is credited, and makes four purchases |

## How it measures

- **The loop is open.** Latency counts from when an operation was due, so a stall shows in every operation
  that should have been sent during it. The generator's own lag is included, and also printed.
- **An error is late.** An operation that meets any error but MOVED counts as taking at least twice its limit.
  A read that a node refuses, or that times out, has failed. One that lost its connection, or never had one, is sent to another replica for up to a quarter of a second.
  A connection counts as lost once it has been silent for 0.3 s and all chains have gone on without that node. A write is retried with the same ID until it gets a final reply, after the run if need be.
- **Overload is bounded.** Once two seconds of arrivals are open, new ones fail as `BACKLOG`, except on
  chains that have little open. Throughput counts only what was answered within the measured time.
- **Requests batch as in a back end that pipelines by itself.** A *lane* stands for one back end, and carries up to
  125,000 operations a second. It has a connection for reads and one for writes to each node that it uses, and
  flushes them once a *tick*: 0.5 ms at full rate, and less in proportion. The wait counts as latency.
- **The generator keeps out of the way.** It loads and checks on up to eight lanes with 512 operations open in each. It collects its garbage
  before the warm-up, and not again until it has made at least another GiB, which takes minutes at the peak. It needs about 2 KB for each player.
- **Server CPU** is user and system time, from each node's `INFO` and, with `--managers`, from the managers'
  status. It covers the nodes that have been in a chain. Memory is the largest resident size sampled, every 2 s or more.

The generator adds its own error words to the store's: `UNREACHABLE` (not sent, the node is down), `DROPPED`,
`TIMEOUT` (a connection was silent for `--timeout`), `BACKLOG`, and `GARBLED` (the reply made no sense, which is a wrong answer). A node that fails gets no more requests until it answers a PING.

It takes about 4 cores at peak and 7 at twice that, as the `generator` line of each run says. At a light load it reads about 0.1 ms higher than a
blocking C client does; [the journal](load-generator.md) has both measurements.

A decline must have been possible. If a write cannot be resolved within `--patience`, the ledger is not correct. Two reads that both overlap a write may disagree unnoticed.

## Variants

| To measure | Flags |
|---|---|
| Peak, through compactions | `--duration 5m` |
| The highest rate within the limits, to 5% | `--search --rate 400000 --duration 10s` |
| Saturation | `--in-flight 4096` |
| Light load | `--rate 1000` |
| The tail alone | `--read-from tail` |
| Reads as the Go client sends them | `--read-from near --zone Z`. Each lane chooses its own few nodes. Headline figures do not use this |
| Thousands of connections, one request each | `--clients 4000` |
| Two reads for each write | `--reads-per-write 2` |
| A million players | `--players 1000000` (five copies of 50 GB; `--save-bytes` shrinks that, and makes it another workload) |
| Accounts that are mostly idle | `--idle-percent 90` |
| A hot set that moves | `--hot-shift 10s` |
| Huge inventories | `--players 200 --inventory-median 20000 --inventory-max 200000` |
| Half of the writes repeated, some late | `--repeat-percent 50 --late-repeat 30s`. Repeats are checked, and not timed |
| Players without saves | `--save-bytes 0` |
| A surge in the middle third | `--shape 1,2,1` |
| Several runs on one set of players | `--rate 35000 --then rate=100000 --then 'rate=150000 clients=4000'`. One that names no rate takes the first run's, or what its search or closed loop found |
| A failure, in fine steps | `--interval 100ms` |

## From many machines

Give each machine the same flags and its own part. `--rate` and `--players` are the totals.

    picket bench --addr n1:7000 --seed 4711 --part 0/50 --start-at 1800000000 --out part0.json
    ...
    picket bench merge part*.json

Part *i* of *n* owns every *n*th player and carries their share of the traffic, so together they are exactly one
generator, and part 0, with the most popular player, is the busiest. Each checks its own players. `merge` adds up the
histograms, gives one verdict, and refuses parts that are missing, differ, or started over a second apart.
`--start-at` is in Unix seconds, and must leave time for loading. If you cannot know how long that takes, give `--start-file FILE` in its place: a part creates the file
once it has loaded, and starts at the time that you then write there. With `--own-cell` a part's players lie in one [cell](../docs/run/placement.md#cells), so that it
talks to few nodes: use as many parts as cells, or a multiple. `--own-chains` does the same with a share of the chains. `--unmetered` spares part 0 its connection to every node, and leaves their CPU time uncounted.

`bench/cells 5 100` compares the CPU for an operation on local clusters of those sizes, for clients that keep to a cell and for others.

### Where the time goes

`bench/many` runs the workload on many machines, and reports each phase's time, what the cores did, and why the last cells
were last. It first measures what the machines can do with no Picket. It needs Python 3.11 on each, and Go for the report.
Use twelve nodes and one generator for each cell, and an odd number of cells. [The journal](where-time-goes.md) has a run on 484 machines.

The managers are paused for the loading, or chains would move to the cells that load slowest. After 120 s of calm, `faults.py` [stages](real-size.md) the hot key, a dead machine, and the loss of the managers'
majority amid its repair. Slow one node's disk yourself, from second 280 to 310. For a run with no fault, leave out `faults.py` and the observer, and give `--duration 120s`.

    run="bench/many/run.py --logs /dev/shm/run"

    # On every machine. T is a Unix time half a minute ahead, and the nodes start 40 s after it.
    $run start --host $HOST --managers $MANAGERS --nodes $NODES --generators $GENERATORS --observer $OBSERVER --at $T \
        --pause-managers --folder /data/picket --picket bin/picket --init-flags '--chains 4096' \
        --node-flags '--cache 1536MiB --feed-size 256MiB --write-window 8MiB' \
        --bench-flags '--players 30000000 --rate 625000 --hot-shift 10s --tick 500us --warmup 15s --duration 340s --timeout 10s --patience 5m' &

    $run wait loaded                  # on the generators
    $run managers resume              # on the second and third managers
    $run peak --at $T2                # on the generators, with a time a few seconds ahead
    bench/many/faults.py --logs /dev/shm/run --at $((T2 + 15)) --dead $DEAD --cut $CUT1,$CUT2,$CUT3 \
        --lab bin/picket-lab --record /data/record &  # on the observer, the managers and those four nodes
    $run wait exit                    # on the generators
    $run pack --to $HOST.tar.xz       # on every machine, and then: $run stop

    bench/many/report.py FOLDER-OF-ARCHIVES --picket bin/picket --tables .

## The JSON

`--json` prints it, and `--out` writes it with the figures of every chain. Fields may be added, but none changes.

| Field | |
|---|---|
| `ops_per_second`, `ops_per_cpu_second`, `within_limits` | The headline |
| `reads`, `writes` | `count`, `late`, `failed`, `p50_ms`, `p99_ms`, `p999_ms`, `max_ms`; percentiles are within 0.1% |
| `errors`, `reasons`, `declines`, `repeats` | Failed attempts by first word; the UNAVAILABLEs by their whole text; refused purchases; writes sent twice |
| `worst_chain`, `slowest` | The chain whose p99 is highest against its limit (within 6%); the ten slowest operations |
| `timeline` | `reads`, `writes` and `errors` for each interval, by when they ended |
| `server`, `generator` | CPU seconds and peak memory of nodes and managers; the generator's CPU seconds and lag |
| `search` | Each rate tried. The other fields describe the best |
| `load_seconds`, `late_repeats` | How long loading took; repeats that were sent late during the run |
| `job` | The job's `turns`, `seconds`, `reads`, `writes` and `errors` |
| `then` | A result for each `--then`. The first run's `ledger` covers them all |
| `ledger` | `correct`, `players`, `wrong_answers` with `examples`, `unresolved_writes` |
| `config`, `store` | What was run, the seed included |
