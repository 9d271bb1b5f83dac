# Peers in the clients' event loop

**The decision:** a peer's entries, marks, commits, questions and answers are received by a task of the event loop, as a client's requests are. Lease messages keep a goroutine of their own.
And while two cores are free for other goroutines, the loop's leader waits in the kernel and not in Go's poller. Together these give about 8% more operations per CPU second at the peak, and a quarter more at light load.

**The price** is that a peer's message waits for the task that is running, though [not for an interval](#links-do-not-wait-for-an-interval). And a lock that applying an entry waits for now holds up a worker, until the watchdog detaches it.

## The problem

Go's scheduler was 15% of a node at the peak. Each link had a goroutine on Go's poller, so a dirty read or a write crossed threads several times, and the leader had to pass through that poller every 250 µs to let them run.
A node slept 10,000 times a second, at [19 µs each](roofline.md#the-kernel-and-gos-scheduler).

**How it was measured.** On 12 cores of a virtual machine that other work kept very busy, with 5,000 to 20,000 players, for 3 to 6 s. Runs of one build differed by a tenth in CPU and threefold in p99.
So small steps were judged *side by side*: two clusters at once on the same cores, at a lower rate. Those ratios repeat to about 2%, but crowded cores make their latencies useless.

## What each change gains (measured)

| `small-saves` at the peak, one run each, in turn | Thousands of operations per CPU second | Sleeps a second | Calls of futex | Read p99, ms |
|---|--:|--:|--:|--:|
| `29d0b81` | 97 | 10,000 | 7,200 | 4.1 |
| Only the leader keeping its core | 107 | 11,800 | 5,500 | 3.0 |
| Only the links in the loop | 105 | 5,800 | 3,400 | 5.0 |
| Both | 120 | 6,800 | 3,500 | 3.9 |

Those were prototypes, in a quiet minute. The rest compare the kept design with the commit before it.

| Thousands per CPU second | Before | After | |
|---|---|---|---|
| `small-saves` at the peak, in turn | 90, 89, 99, 87, 90, 87 | 105, 94, 107, 98, 86, 96 | Read p99 8.3, 26, 3.7, 16, 12, 42 ms against 6.4, 10, 6.4, 11, 21, 80. It followed the generator's own lag in both, so **this does not show that latency is no worse** |
| `ROUND_TRIP=1ms` at 150,000, side by side | 45.4 | 50.0 | |
| `TLS=1` at 150,000, side by side | 40.2 | 52.5 | |
| `write-heavy` at 60,000, side by side | 13.6 | 14.7 | |
| `light`, side by side † | 2.98 | 3.81 | |
| `shallow-35k`, in turn | 15.4 | 23.3 | Reads 0.9 / 2.3 ms against 0.8 / 1.9; **writes 9.8 / 16 against 12.5 / 18** |
| `shallow-100k` | 23.4 | 34.3 | Writes 10.1 / 21 against 10.5 / 17 |
| `shallow-300k` and `-4000` | 62, 31 | 64, 31 | The host was busy for three of the four |

A hot key kept 89% of its clean rate, against 85% before (4 × 128, one run each). `drill greedy` and `drill overload` passed, with no view change. Beside a flood of GETs, ordinary reads had a p99 of 8 ms against 10, and purchases 47 against 38.
The one run of `drill overload` on a build from before these changes failed: an ordinary client waited 2.0 s. The host and its disk were busy, and the cause was not looked into.

† Against `29d0b81`, and with the links for leases still in the loop.

**Under TLS, whoever flushes a link now writes to it,** as without. The link encrypts its batch first, and sends that on the bare socket, where a write may be left half done. By itself: 42.0 to 48.5, side by side.

With 1 ms between nodes, `622ca45` had been 5% cheaper. That did not show again: side by side it gave 48.1, against 49.6 for the commit before these changes. So its cause was not found.

## Links do not wait for an interval

As first built (`6ad8bde`), a link's message waited with the clients' for the loop's next poll. A write crosses six links, so where many sparse clients had the loop poll at intervals, it took 3 ms longer than on `622ca45`.
That bought CPU with those clients' time. Now input on a link ends the loop's sleep, and the clients are polled along with it.

These are two runs each of 4 s, in turn, on twelve cores of a busy machine, whose p99s said nothing. Each cell has thousands of operations per CPU second, and the median read and write in ms.

| | `622ca45` | Links wait | Links end the sleep |
|---|---|---|---|
| `shallow-35k` | 15.2, 13.4; 0.86, 0.84; 9.5, 8.2 | 18.4, 16.7; 0.83, 0.85; 11.9, 11.5 | 16.6, 16.6; 0.61, 0.59; 9.7, 10.0 |
| `shallow-100k` | 21.8, 22.1; 0.87, 0.80; 9.5, 9.1 | 28.6, 25.4; 0.73, 0.85; 10.9, 11.4 | 27.8, 27.3; 0.64, 0.66; 10.8, 10.2 |
| `shallow-4000` | 27.3, 27.2; 1.8, 1.6; 10.8, 10.4 | 33.2, 29.2; 1.5, 2.1; 12.6, 15.5 | 33.1, 31.8; 1.2, 1.3; 11.1, 11.4 |

So by itself it gives back up to 10% of the CPU at the lowest load, and takes up to 2 ms off a write and a quarter off a read. Writes are still up to 1 ms or so slower than on `622ca45`.
Reasoned, and not built: polling the links just before each round. It would save four of the six waits, and cost two wake-ups a round.

## Each mechanism taken out

| Without | Found | |
|---|---|---|
| Helpers that rest, in place of ending | 1.00 and 0.98, side by side | Removed |
| A second yield after the leader's park | It was there for the links' goroutines, and acted only when workers had every core. `drill overload` passes without it | Removed |
| Skipping the read that would find a socket empty | 0.98, 0.98, 0.995 and 0.98, for 17 lines. See the commit "eventloop: read a socket until it says that it is empty" | Kept |
| The queue for heavy tasks | In `drill overload`, ordinary clients' median read was 7.4 ms against 0.9, and a purchase 70 against 28. Beside a flood of GETs, purchases had a p99 of 73 ms against 24 | Kept |
| Polling at intervals | `shallow-35k` fell from 23.3 to 14.0, and `-100k` from 34 to 27. The median read was 0.3 ms against 0.8 | Kept |

One bell, among the sockets, has replaced a timer, a descriptor that was always readable, and a deadline that interrupted the leader.

## Tried, and not kept

| | Found |
|---|---|
| The links for leases in the loop too | A round of 400 chains' asks holds up reads: an idle node's p99 was 0.8 ms against 0.35. And leases would depend on every task being short |
| A queue for links that comes before all others | No gain in `drill greedy`. In `drill overload`, ordinary reads had a p99 of 54 ms against 15, in one run each |
| Sending questions once all ready clients have had their turn | 1.00 side by side; 1.01 more if answers wait too |
| Turning `TCP_QUICKACK` off before each read of a link | 1.00 |
| Leaving links out of the decision to poll at intervals | 0.99 |
| Calling a helper after 0.2 or 2 ms, in place of 0.5 | Both runs were disturbed, and showed no gain |
| Waiting in the kernel by an ordinary system call | As cheap at the peak. But the call wakes Go's monitor thread, which then polls 50 times: at light load 1,240 short sleeps a second against 250, and a gain of 4% against 28% |

So the wait is a raw call, which Go takes for computing. Go's signal to preempt ends it, so a collection does not wait. After 5 ms of silence the leader parks after all, or an idle node would be preempted a hundred times a second.

**A lost wake-up.** The bell was first edge-triggered. A helper's poll could take its event, and the leader then slept on, while everyone thought it awake. A test of the server hung. The bell now rings until the leader silences it, which `TestNoWakeIsLostToAHelpersPoll` checks.

**My wrong guesses:** that links would need priority over clients, and that fewer packets for questions would show.

## Left (reasoned)

- On a node of one or two cores, the sleep between two polls keeps a core for up to 1 ms. It used to give it up.
- Clients' requests that another node forwards under TLS still have a goroutine that reads ahead. `transport.ReplaceSocket` would now let them be polled.
