# Reads go round the slow

**Decision.** The Go client sends a read to a second member once it is late: after three times the median, and 2 ms more. A node no longer refuses a read in a failover while a manager leads.

## A second read

**The problem.** A node that paused for 300 ms in every 3 s made 8.5% of all reads late. The client finds a node slow only after two judgements of 200 ms, and by then the pause is over.

| Option (reasoned) | Verdict |
|---|---|
| A fixed delay | When all nodes are slow, it doubles their load |
| A percentile from a histogram | More memory to share between callers, for no better decision |
| A goroutine for each read, which races a timer | Every calm read would pay for it |
| **Each request's existing timer fires earlier** | Chosen. The second read runs beside the caller, and ends the first attempt with its reply as the cause |

The median moves by an eighth with one reply in four. Second reads are at most a tenth of all, beyond 1,000 that are saved up. They go on the connection that never waits,
so a dirty or large read is not made twice. They keep to the region, and prefer a member that is connected already.

A trap: the client judges a node by timed reads. Once those were overtaken, a slow node would never have been found slow. A PING now finishes the timing.

**Measured** with `BenchmarkLateReplies`: five nodes and the client on three shared cores of a busy host.

| One run each | Before | Now, as on an old kernel | Now |
|---|--:|--:|--:|
| The client's CPU for a calm read, 16 callers, µs | 100 | 95 | 95 |
| A node pauses for 300 ms in each second: slowest read, ms | 312 | 27 | 12 |
| ... reads over 100 ms | 48 of 8,961 | 0 of 16,531 | 0 of 19,483 |
| A node's clients lose 2% of their packets: slowest read, ms | 220 | 14 | 15 |
| ... slowest write, ms | 65 | 218 | 27 |

The host was busiest in the first run, so trust only the large differences: the CPU shows no cost, and could hide one of a tenth.
The writes' row shows little, since four callers share the links and mend each other's losses. Its 218 ms were four writes, when a link had one nudge under way at most.
A request now nudges twice, and a link may have eight. That has not been timed.

A second read begins and ends within its caller's call, so it keeps that caller's order. A second person checked that on real processes, under the race detector: amid pauses and crashes,
and with a client closed every 130 ms, no read fell behind an earlier read or an acknowledged write.

## No read fails for a death

**The problem.** When one of 21 machines was destroyed, 2,787 reads failed. A key that was being written as its tail died cannot be read until the next view opens, since that tail may have served
either value. [A read that held up many others was refused](lease.md) after 20 ms.

Nothing can answer such a read sooner. All members may have synced the entry, but a tail that is only cut off would still show the old value. So the choice is an error or a wait.
While a manager leads, the wait ends: after a crash in [about 100 ms](proof-of-exit.md), and after a silent death within the lease. So the read now waits, and is refused only with no leader.

The price: after a silent death, a stock client's pipeline stands behind such a read for up to a lease, where it stood for half of one and then got an error.
The Go client's clean reads have their own connection, and do not.
