# Fair shares, in place of refusals

**Decision: load is no reason to refuse, unless the client has [set a deadline](#purchases-before-saves-and-deadlines). Each connection gets a share of a node's time, memory and disks, and one that has used up a share is not read for a while.**
[The architecture](../docs/design/architecture.md#fair-shares) says how, and the rules are [below](#the-rules-in-full). It came in `d5f9240`.
[A later entry](impatient-clients.md) makes the window adapt, and deals with clients that give up.

## The problem

On `622ca45`, one greedy client made other people's purchases fail. A dozen mechanisms each guarded one case by refusing: shedding, three caps at the head, a cap on waiting reads,
two on a link, a meter on replies, and three kinds of "large". A deadline from each request's arrival did the rest. And a refusal is worse than a wait: a stock client sends the refused write
again after those that it had pipelined behind it, so 80 keys of 81 ended with an old value although every SET said OK.

## What replaced what

| Before | Now |
|---|---|
| Shedding; a ready queue for each cause | Light and heavy tasks share the loop's time |
| The head's three refusals; `RunningLong` | A window of writes for each node, at which clients take turns. The head holds what it cannot log yet |
| 1.5 s from a request's arrival | 1.5 s from when its lane met trouble, or its chain stood still (W7). A link pings |
| The meter; large and huge reads; reads too large to follow a write | A reply that outgrows its room has no effect, and runs again at the front of its queue. A read is then streamed |
| A link's two caps, and four stripes of links for reads | Credit with each request |
| Disconnecting by bytes multiplied by time, at three thresholds | Only a client that has stalled is cut off |

## Measured

**On a machine of its own, in three alternating pairs (`32a7082`), no ordinary client got an error, and no view changed.** [speed-history](speed-history.md#beside-greedy-clients) has later figures.
Beside saves, the purchases' p99 fell from 688 to 1,131 ms to between 36 and 72, and the saves went as fast as before. Under overload the flood kept its rate, and purchases had a p99 of 81 to 124 ms.
Beside writes that miss the cache, reads are still at 60 ms and purchases at over 300. The jobs run 14 to 23% slower at the median, and beside `credit-all` ordinary writes are slower too: a p99 of 22 to 45 ms against 19.

### The first runs

These were on a machine of 32 cores and one disk that other work kept at a load of 35 to 140. Each figure is one run. **The errors are the result; the times only show a direction.**

`drill greedy` on twelve cores, with ten ordinary clients that send one request at a time. Old is `622ca45`, with the drill's files copied into it. Each cell is old → new.

| Beside | Greedy clients' errors | Their requests a second | Ordinary clients' errors | Read p99, ms | Purchase p99, ms |
|---|--:|--:|--:|--:|--:|
| Nobody | | | 0 → 0 | 0.5 → 0.6 | 9 → 11 |
| Saves of 50 KB | 14,274 → 0 | 1,781 → 1,177 to 2,154 | 682 → 0 | 32 → 3 to 4 | 1,352 → 58 to 260 |
| Writes that miss the cache | 27,663 → 0 | 69,000 → 50,000 to 53,000 | 15 → 0 | 53 → 38 to 40 | 477 → 161 to 184 |
| A flood of GETs | 48 million → 0 | 1.9 → 3.1 million | 198 → 0 | 20 → 10 | 49 → 56 |
| GETs of 1 MiB | 181 → 0 | 605 → 1,581 | 4 → 0 | 11 → 5 | 48 → 95 |
| HGETALLs of 30,000 fields | 0 → 0 | 453 → 480 | 0 → 0 | 4 → 3 | 20 → 38 |
| 200,000 INCRs of one key | 0 → 0 | 181,000 → 68,000 | 0 → 0 | 1 → 1 | 78 → 27 |
| SMEMBERS of a million | 1 → 0 | 5 → 7 | 0 → 0 | 1 → 2 | 12 → 22 (the worst: 991 → 69) |
| Stalled requests | | | 0 → 0 | 1 → 1 | 22 → 22 |

Old changed the views of all 64 chains, and a node took 1,096 MiB. New changed none, and took 766.

`bench/measure`, with 50,000 ordinary operations a second and the job as fast as it would go:

| Job | Its turns a second | Its errors | Ordinary read p99, ms | Write p99, ms | View changes |
|---|--:|--:|--:|--:|--:|
| `logins` | 14,000 → 16,000 | 0 → 0 | 34 → 3 | 137 → 19 | 2 → 0 |
| `collectors` | 1,160 → 1,230 | 265 → 0 | 18 → 16 | 53 → 43 | 0 → 0 |
| `credit-all` | 80,000 → 69,000 | 0 → 0 | 19 → 30 | 58 → 91 | 0 → 0 |

In `drill overload`, on nodes of one thread, nobody got an error. The flood got 126,000 operations a second, which is 66% of the best 3 s before it. Ordinary purchases had a p99 of 187 ms.

**The aim of twice the latency limits is missed** beside floods of small writes. The 66% did not recur on a quiet machine.
A clean read in `BenchmarkReadOverTCP` took 0.95 µs of CPU against 0.9, with other changes that were made at the same time.

## The window's size (measured)

| KiB | Saves, MB a second | Purchase median beside them, ms | Small writes a second | Purchase median beside them, ms |
|--:|--:|--:|--:|--:|
| 128 | 33 | 11 | 39,000 | 31 |
| **512** | 108 | 25 | 50,000 | 65 |
| 2,048 | 70 | 84 | 71,000 | 108 |
| No window | 75 | 537, and views changed | 91,000 | 119 |

It is a plain trade. A fixed window also limits a node's busy clients to 512 KiB for each write's latency, whatever causes that latency. At 400,000 operations a second on the overloaded machine,
the median write took 130 ms without it (and 76 views changed), and 1,070 ms with it. Hence `--write-window`.

## A turn must end

At first all large replies took turns at one pool, and all large requests at another. [The independent check](independent-check.md) showed that turns are fair only if they end.
A stream or an open `MULTI` keeps its claim for as long as its client likes, so 26 slow readers kept a save of 100 KB waiting for minutes.

The first mend had such claims queue for a part of their pool. That freed saves, but twenty slow readers still held up every other stream until their own had ended, and eight idle transactions all other large ones.

Since `a2d0d1f` a stream takes a turn for each piece, and between pieces holds about 256 KiB of a pool of its own. A transaction claims what it holds, until half of its pool is taken. Only then does each claim all that it may come to,
so that they cannot all wait for each other. A read does not know its size, so it first runs with room for the largest value, and becomes a stream only if it outgrows that.

| On the tests' simulated clock (measured) | Before | After |
|---|--:|--:|
| A GET of 100 KB beside 30 slow readers, on the head or through another node | No reply in 60 s | No wait |
| Two SETs of 1 MiB beside 50 idle transactions | 5 s | No wait |
| A stream beside 55 slow readers | | At most one of their pieces for each of its own |
| A large transaction beside 50 idle ones of 200 KB, or of 1 MiB | | No wait, or 6 s |

A streamed read then made its first MiB twice. [It no longer does](large-replies.md), and transactions now have an overdraft in place of their reserves.

## Reasoned, and not built

- **A window for each chain.** The disks are shared by all of a node's chains, and one save on each of 400 is already 20 MB.
- **A window at the head for forwarded writes too.** Two nodes' windows could each fill with writes that wait for the other's.
- **A stream for each client on a link, as in HTTP/2.** A client's replies keep their order, so later ones could use up the credit that its first one needs.
- **One pool of memory.** Connections that hold a large request and wait for a large reply could take all of it. So each stage has its part.

## What went wrong

- **A leak that the budget could not see.** After the GETs of 1 MiB, a node kept 500 MB alive and collected garbage without pause. Finished calls were still linked to each other, with their replies.
  Unlinking them cured it. I did not find the pointer that held the first, and suspect an idle disk reader's stack.
- **My wrong guess** was that streamed HGETALLs were slow (165 a second) because each piece waits for the event loop. Pieces of 256 KiB (`bea9b52`) gave 470 a second on an idle node, as 64 KiB did, so they went again.
  The next run of the drill, without the leak, gave 480.
- **Refusals had hidden a starved mailbox.** With nothing refused, four connections of costly writes kept one replica's lock busy, and each lease message took a turn of its own among them. The head was removed as silent.
  A mailbox now takes one turn for all that it has.
- **Small writes were too cheap.** Counted by their bytes alone, 10,000 were under way, and purchases had a p99 of 440 ms. So each was counted 768 bytes more.
- **That made them too dear.** In `write-heavy` (10,000 players, 1 ms between nodes, three runs of 8 s) the median write took 117, 309 and 440 ms, and the p99 was 1,497 to 2,361. The old build had 24, 29 and 55, and 56, 67 and 211.
  Each now counts 256 bytes more (`539fecb`). That gave medians of 34, 42 and, on a disturbed host, 914 ms, and p99s of 99, 106 and 3,140.
- **An allowance for each connection is no bound.** Loading 40 million players, a slow head's queue grew until clients timed out and connected again. It reached 1,977 connections for 240 clients,
  and the cluster loaded 40,000 keys a second, where it loaded 570,000 with no resending. Clients now share one allowance (`3ba0f3b`). A test shows the shorter queue, but that [did not end the collapse](impatient-clients.md#the-collapse).

## The size of the code

**It has fewer mechanisms than before, one constant fewer, and a quarter more lines.** The aim was fewer of all three, in `server`, `resp` and `eventloop`. These are lines without tests, with comments and blank ones:

| | `622ca45` | With fair shares (`4fdf7bf`) | After a reader went over it | After a second design of its parts |
|---|--:|--:|--:|--:|
| `server`, `backend` and `traffic` | 936 | 953 | 930 | 914 |
| `pipeline` | 1,349 | 2,112 | 2,113 | 2,097 |
| `forward` | 309 | 594 | 579 | 581 |
| `redis` | 1,199 | 1,771 | 1,753 | 1,637 |
| `resp` | 784 | 735 | 743 | 753 |
| `eventloop` | 791 | 804 | 814 | 824 |
| **All** | **5,368** | **6,969** | **6,932** | **6,806** |
| Named numeric constants | 64 | 67 | 66 | 63 |

About 750 of the growth are new features: MULTI, the feed, KEYS and its kin, TIME, NOWAIT, the transfers' router, and draining. The other 700 are there because streaming, credit and taking turns need more lines than refusing did.

[The reader](reading.md#a-third-reader-after-impatient-clients) made one of each of these: two ways to submit a read, two kinds of forwarded call, three loops that await a reply, two pauses before a retry,
two ways to ask another node for a page, two places that free waiting replies, and six checks for a map.

Then each part was designed again, and most mechanisms that are there only for speed were taken out in turn:

| Part | Went | Stays, since taking it out hurt |
|---|---|---|
| [Large replies](large-replies.md) | The whole read beside the stream, gathering a stream, transactions' reserves, the pool of lanes | |
| [The window](cold-writes.md) | Separate sizes for an allowance and a turn | Its other rules, and the disk readers' two queues |
| [The event loop](one-loop.md) | Resting helpers, a timer, a second yield | The queue for heavy tasks, polling at intervals, skipping empty reads |
| [The server's own commands](own-commands.md) | Each command's own encoding | |

Designs that would save hundreds of lines [all cost clients something](large-replies.md#designs-that-would-be-shorter-and-why-they-were-not-built-reasoned), so the aim for lines was given up.

## Not solved

- About 120 clients that read slowly but steadily, or 8 whose requests name a thousand keys, make other streams wait until one of theirs has ended.
- What a stream keeps between its pieces is an estimate. One of a hash with values of 1 MiB may keep 2 MiB.
- A page of the feed is counted as 1 MiB, even if it has one entry that is larger.
- Requests that wait behind a paused call are read whatever the memory. Their own node holds each client to its share.

## The rules in full

[commands.md](../docs/use/commands.md#connections) has what a client needs of them.

1. A client that asks for more than its share of a node's time, memory or disks is read more slowly.
2. Light and heavy clients share the time equally, and heavy ones take turns.
3. A client may always have one write of up to 15 KiB under way, and several small ones while few others write. Beyond that, a node's clients take turns at a window, where each write counts about 1 KiB more than its size. Writes of over 15 KiB have a line of their own, and a patch counts as its whole value.
4. The window is `--write-window` (512 KiB), and as much again for each 25 ms that a write may travel between regions. It grows up to eightfold while lone writes take under 25 ms, and shrinks as much while a forwarded one takes over 250, or every one waits that long to be run.
5. Requests and replies have 680 MiB, and each connection a little of its own: up to 64 KiB while a large request waits. Those of over 64 KiB or 16,384 words, and pages of scans and of the feed, wait their turn for it.
   Both limits fall as connections grow in number, to 16 KiB and 256 words with over 4,096.
6. A read of over 1 MiB is streamed, as of one instant, and takes a turn for each piece. A node streams about 120 at a time, or 8 of a thousand keys, and one of up to 8 MiB never waits for longer ones. If it dies part of the way through, the connection is closed.
7. A client may leave up to 64 MiB of replies unread, or less when others do too.
8. One that holds memory, and does not send or read another 64 KiB in 30 s, is cut off; after 1 s if others need the memory. The node logs that, and counts it in `picket_clients_stalled_total`.
9. Once a connection is reset, or a reply finds it closed, its requests that have not begun are dropped. A client that only stops sending, as `nc` does, is served to the end.

Open transactions whose clients have stalled are cut off 38 MiB at a time.

Dirty reads wait side by side, for one round trip to their chain's tail. Only behind a run of reads of a [hot key](../docs/design/protocol.md#reads) do requests start later: when the first of that run has been answered, or after 20 ms.

## Purchases before saves, and deadlines

A flood of saves kept purchases waiting for seconds. There were three causes.

1. **The Go client sent both on one connection,** whose replies keep their order. A TXN of 15 KiB or more now has its own.
2. **They queued for the same turns at the window.** Small and large writes now each have a line.
3. **Only a lone write could shrink the window.** Beside a client that pipelines, saves grew it eightfold, and each purchase waited for 4 MiB on every node. Now a late small write shrinks it too, while large ones have most of their line.

One Go client made 5,000 purchases a second beside 1,000 callers that saved 100 KB as fast as they could, for 4 s. It shared four cores with five nodes, so the cores were the limit, and not the disk.

| Each row adds to the last (measured) | Purchase median, ms | p99, ms | Saves a second |
|---|---|---|---|
| `a4e8176f` | 805, 788, 880 | 995, 1,035, 1,162 | 1,227, 1,241, 1,111 |
| 1 | 120, 116, 127 | 485, 188, 242 | 975, 1,294, 1,044 |
| 2 | 129, 127, 146, 131, 143 | 201, 219, 236, 205, 235 | 1,176, 1,176, 962, 1,099, 1,080 |
| 3 | 45, 33 | 142, 68 | **745, 1,000** |

The second gained nothing there, since only five connections saved. It counts when many do: in a test, 200 pipelined purchases start at once beside 40 savers that fill the window.
The third costs saves a tenth to a third of their rate. **A purchase that is sent behind a save on one connection still waits for that save's reply,** as in `picket bench`.

**A node refuses for load only if the client has asked it to,** with `PICKET DEADLINE` (P5). The options were (reasoned):

| | |
|---|---|
| Refuse what has waited too long at the node | It has not: the seconds are spent in the sockets and in the client |
| Refuse once a connection has had a backlog for some time, as CoDel does | A bulk load has one all the time, and would get errors where it gets none today |
| Go by the time in a request ID | A retry is as old as its first try |
| **The client names a time of day for its pipeline** | Built. It counts only when a write would have to wait, so a wrong clock fails nothing on an idle node |

The Go client does not send it. It has at most 1,000 requests on a connection, and the rest leave its queue when their contexts end.

### Tested by someone else

- **One hang was found,** and mended: [patches waited for each other](bugs/patches_wait_for_each_other.md).
- Twelve clients sent pipelines of saves, patches in `MULTI` and small writes, most with deadlines, while nodes were paused and killed. In 7,777 logs no write was out of order, and none of the 40,700 that missed a deadline left a hole or had an effect.
- `drill greedy` and `drill overload` each passed twice, with CI's options on seven cores of a busy machine. The slowest ordinary purchases took 127, 135, 872 and 502 ms, where 1,500 are allowed.
- **Left (reasoned):** a client that reads slowly can keep its patches' turns, and so delay other clients' patches of large values until it has read or is cut off.
- Not tried: TLS, regions, and a deadline with `TRANSFER` or `WATCH`.
