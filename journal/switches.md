# Switches that are off by default

**Decision.** Each switch that bears on speed or resources has a comment where it is declared: what it gains, why it is off, when to turn it on,
and which entry has the figures. Most had been measured when they were built. This entry has the rest.

## Measured

On `29d0b81`, with five nodes and the generator on 12 quiet cores. `bench/measure small-saves` ran at the peak, with 50,000 players, for 10 or 12 s. Each pair ran in turn.

| | Operations per second of server CPU | Read p99, ms | Write p99, ms |
|---|---|---|---|
| Plain, two runs | 97,300 and 96,700 | 4.1 and 4.5 | 13 and 16 |
| TLS and AUTH, two runs | 90,400 and 93,900 | 6.9 and 11 | 20 and 28 |
| The build tag `invariants`, one run beside the second | 95,000 | 9.4 | 25 |

So TLS cost 7% and 3%, which [an earlier try](security.md) had been too noisy to tell. **Both of its runs missed the limit for reads.** The generator had its own share
of the encrypting to do on the same 12 cores, and lagged more; we did not separate its part from the nodes'.
The 2% of `invariants` is within the noise. That run's p99s are from one second in which a bare `fdatasync` was slow too.

On an idle `picket dev`, one client made 200 transfers of each kind, one at a time, twice over. The median `TRANSFER` took 3.0 and 3.4 ms, and with `NOWAIT` 1.2 and 1.4.

### Rounds

`--round` was a constant. These are two runs each of `622ca45`, built with other values, in thousands of operations per CPU second and the median write in ms.

| | 100,000 a second, on 64 connections to a node | The peak |
|---|---|---|
| 2.5 ms | 20 to 21, and 9.1 | 61 to 63, and 8.8 |
| 1 ms | 17, and 4.5 | 54 to 60, and 4.3 to 5.1 |
| No rounds | 13 to 14, and 2.3 | 49 to 50, and 3.6 to 5.3 |

## Reasoned

`PICKET DIRECT` changes nothing for a request that reaches the right node, and answers any other with `MOVED`. So there is no speed to measure.
The drills use it to know which replica answered.
