# Seeing who is doing what

## The problem

Four connections looped `HGETALL` on one hash: 11 requests and about 250 MB a second. The status page said "All is well" and "No key stands out".
Hot keys came from one request in 64, by count, so that job gave one sample in six seconds. Nothing counted bytes, clients or commands, and redis_exporter reported no keys.
All of the remedy was allowed 1% of the peak.

## The busiest

| Option | Verdict (reasoned, but for the last) |
|---|---|
| Summaries for six kinds and two measures, updated for each request | A dozen map updates under a lock cost more than a read |
| The same for one request in 64, and every large one | Blind on a quiet node, and with large saves the work has no bound |
| **Keep 1,024 raw samples a second, chosen by weight, and add them up when asked** | One random number and a comparison for each request. Exact on a quiet node |

A request weighs 1 KiB plus its bytes. In the test, 200,000 requests a second come out as 205,914, a key with 20,000 as 21,104, and ten replies of 25 MB exactly.
On a running cluster, beside 30,000 GETs a second of one hot key, `picket top` named the hash, `report-job` and `hgetall`, at 411 MB/s, three seconds after the job began.

Rows rank by their larger share, of requests or of bytes, so one list shows both kinds of hog.

A manager asks the nodes only while somebody watches. Sending 360 rows with every report would have multiplied the managers' load at 1,000 nodes. Each asking dials every node,
so an answer is kept for 20 ms a node. That size has not been run.

## The slow log

Redis logs the time for which a command holds its one thread. Here a request waits for disks and other nodes, beside others. Timing it from its arrival would
log a whole pipeline behind one slow request, and push the culprit out. So a request's time starts when the reply before it was made.
That uses the clock reading which the pipeline has anyway. The price is that a read from memory counts as 0 µs in `commandstats`.

## What it costs

Each connection counts in plain fields, and copies them under its own lock once for each write to the socket.

The machine was far too noisy to show 1% as a difference in rates. So these are shares of the five nodes' CPU samples (`perf record`, 11 s, 18,000 to 30,000 samples, one run each),
with the cluster and its load on two saturated cores. They cover all counting, including the older sampler of latencies, hot keys and heat, and its sums by chain.
They cannot show what the counting costs other code in cache misses.

| | `small-saves`, about 200,000 a second | `reads-alone`, 350,000 to 390,000 |
|---|---|---|
| The older sampler's part of the first version | 0.9% | 2.0% |
| The first version | 2.3% | not run |
| A hint by hash in place of a search for the command's counter; no look at a call's cold fields | not comparable: the profile took in the load generator | 3.8% |
| Each second starts from the last one's bar, and not by keeping everything | 1.5% | 3.6% |
| The older sampler's heat in an array, in place of a map | **1.1%** | **2.6%** |

So the new counting takes 0.7% of the mixed load and 1.5% of reads alone, and the cheaper heat brings the net cost to about 0.3% and 0.7%.
I had guessed 2 ns a request for the search among a connection's few commands. It took about 16.

## Smaller decisions

- No chain counts its keys by slot, or those with deadlines, and a counter would cost every write. `CLUSTER SLOT-STATS` walks the slots that it shows. `INFO keyspace` walks the schedules of
  the first chains, up to 10,000 alarms, and then rests a hundred times as long as that took, since some clients send `INFO` on every connection.
- `SLOT-STATS` has no `cpu-usec`, since nothing measures it.
- The feed's alert needs both a short reach and a file removed for lack of room. A short reach alone would fire on every new node.
- The older sampler took a request's second word for its key. For `EVAL` that is the script, so hot keys showed Lua, and the heat went to a wrong slot. It now takes the first key.

Debian's redis_exporter 1.45 gave 86 series, with keys, expiring keys, commands and the slow log. It logs once that `LATENCY` is unknown. There are no `keyspace_hits` or `misses`.
