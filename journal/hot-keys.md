# Reading a hot key

## The decision

**The tail of a hot chain stands still for 10 ms at a time (R6), and any other dirty read has a question sent for it at once (R3).**
The first makes a hot key clean for all but one round trip in each period. The second makes a pipeline's dirty reads wait side by side.

### How we knew

On loopback a question is nearly free, which hid the problem for three rounds. With 1 ms between the nodes, `622ca45` kept 28% of a hot key's reads.
At the peak its median read was slower from five replicas than from the tail alone, by three to five round trips: a pipeline paused at each busy key in turn, and each waited for the question in flight and then for its own.

### Measured

A quiet 32-core machine, three alternating runs, `bench/measure hot-key` with 4 connections of 128 reads on each replica. Every read was checked to be current.

| Share of the clean rate, and the claims' p99 | Loopback | 1 ms between nodes |
|---|---|---|
| `622ca45`, two cores a node | 49 to 53%, 7 to 9 ms | 27 to 29%, 11 to 14 ms |
| Standstill, two cores a node | 73 to 75%, 16 ms | 63 to 64%, 21 to 22 ms |
| Standstill, four cores a node (**kept**) | 87 to 88%, 13 to 14 ms | 71 to 74%, 19 to 20 ms |
| The same with a `timerfd` to end it (27b0bd2) | 85 to 88%, 14 ms | 73 to 74%, 20 ms |

On five separate machines, whose bare echo took 1.9 ms from one to another and 2.7 from the client, the old build kept 64% and the new 84%; with 16 connections of 8, 60% and 88%. That is one run each.

| The peak on 50,000 players, 1 ms between nodes; three runs of 8 s | Read p50, ms | Read p99 | Write p50 |
|---|---|---|---|
| `622ca45`, all replicas | 4.8 to 6.8 | 13 to 34 | 13 to 15 |
| New, all replicas | 3.5 to 3.8 | 8.4 to 9.9 | 14 to 15 |
| New, the tail alone | 1.2 to 1.3 | 3.5 to 4.6 | 15 to 16 |
| New, [as the Go client reads](near-reads.md) | 1.4 to 1.7 | 6.5 to 9.6 | 14 to 18 |

**Where the rest goes.** A hot key's reads are about 12% slower even inside a standstill. Profiles of a node with and without the claims have the same shape, so that is
the cost of 833 synced writes a second beside readers that fill the node, and no protocol can win it back. With 1 ms between nodes, the gap between standstills shows as 2 ms in the readers' p99:
the round trip, the relay's and the nodes' wake-ups, and 0.3 ms allowed for drift. A longer period would buy the last points with the claims' p99, which has 5 ms to spare.

### Choices inside it (reasoned, unless it says otherwise)

- **Answer at once, and again at the period's end.** The first sketch had members ask early, and the tail hold that question until its period ended. But a held question makes
  a read wait if the earlier answer was lost, and the member must guess when to ask. Answering the newest question twice has the same gap, and the member has no new rule.
- **One round trip in each period is the least** for clocks that need not agree: the asker cannot tell how the round trip divides into its two ways.
- **Count reads, not questions,** to decide on a standstill. A popular player at the peak draws more questions than a drop with a few deep pipelines does. Standing still for that player helps
  little, since a pipeline still holds other dirty keys, and costs each of the chain's writes 5 ms (measured with a throw-away patch: no gain, and 3 ms on the median write).
- **Pause a pipeline only at a key whose tail stands still.** Queueing a read costs as much as running it, so a long run must not be queued. The answer that ends this pause is already on its way, for all such chains at once.

### Wrong guesses

- Go's timers are up to a millisecond late, so I expected a finer one to be worth five points. It was worth none (above), probably because a busy node looks at its timers all the time.
- I expected questions to gain from the lease messages' link, away from the entries. On five machines the median read did not move (6.6 to 7.6 ms against 6.2 to 7.2), and the median write
  went from 18.5 to 22 ms, probably because a question no longer carried the held entries along. That was one run, so it was tried again (`120ba60`).
  In quiet runs the median read stayed the same (3.6 against 3.7 ms with 1 ms between nodes, and 6.6 against 6.6 with 4 ms), and the median write took 2.5 to 3 ms longer. It was removed in `218be44`.

### Checking it

The simulator now tries a read at every replica at the instant of each commit, so a gate that is wrong for 100 µs is caught without a lucky client.
Nine mutants break R6, a clause each, and every one is caught within 500 seeds.

## How it came to this

The rest is the history up to `622ca45`, when a member had one question in flight.

### The problem

A drop sends 50,000 TXNs a minute to one key. Its reads should keep 90% of their clean rate, and the tail
must not pay for each. `picket-lab drill hot-key` alternates spells with and without claims, on five nodes that
readers saturate, and holds every answer between what any client had seen and what had been sent.
Slow disks are 2.4 ms a sync, and slow links 1 ms each way. In **every** run below, healthy ones too, the head had an
uncommitted entry at least 95% of the time. That counts the whole chain, which takes a few other writes a second.

### Three designs (measured)

A quiet 32-core machine, four cores a node, 64 connections of 128 reads on each replica. Medians of three
alternating runs, with ranges. This was before the value cache, so the clean rate was 2.6 to 3.1 million a second.

| Share of the clean rate | A question for each read (2670d43) | Shared questions, R3 (**kept**) | R4 alone (b070812) |
|---|---|---|---|
| Healthy | 62% (56–62) | 309% (291–314) | 125% (104–129) |
| Slow disks | 59% (58–63) | 390% (388–406) | 159% (149–178) |
| Slow links | 60% (58–61) | 171% (165–251) | 157% (100–210) |
| Read p99, healthy (clean: 35 ms) | 63 ms | 25 ms | 49 ms |
| Questions a second, healthy | 665,000 | 2,500 | 0 |
| Reads a second under ten times the claims | 1.4 million | 8.7 million | 2.9 million |
| One in flight: healthy, slow disks, slow links | 59%, 65%, 30% | 60%, 64%, 29% | 58%, 60%, 29% |
| One in flight: questions a second; p99 on slow links | 129,000; 5.3 ms | 5,900; 6.7 ms | 0; 7.9 ms |

The shared design was measured as b070812 with its one change undone.

**The figures above 100% flatter the last two columns.** The server runs a row of *equal* waiting reads once, and
these clients send nothing else. I first took 309% for a fault in the drill. The drill now also has clients whose
requests differ (below). The first column's 60% is close to the paper's 67%.

R3 beats R4 alone because a question takes two hops and a commit up to five. It also serves reads while a
write is stuck, which R4 alone cannot (reasoned here; `internal/protocol/chain/testdata` has the scenarios).

### The scheduler was the real queue (measured)

At first a question took as long as a client's whole turn-around, 15 ms, even on loopback. Go polls the network
only when it has nothing to run, so each message between replicas waited for every busy client.
`internal/server/turns.go` has deep pipelines take turns, handed on through a pipe. In the same alternating runs:

| | Without turns | With |
|---|---|---|
| Share: healthy, slow disks, slow links | 93%, 103%, 88% | 309%, 390%, 171% |
| Clean rate, healthy | 2.96 million | 3.01 million |
| p99 of another key of the chain: clean, hot | 34 ms, 24 ms | 12 ms, 16 ms |
| Claims' p99: usual rate, ten times | 151 ms, 196 ms | 113 ms, 104 ms |

Not built: a plain semaphore, which hands over without a poll, and keeping a core free, which costs that core.

### With the value cache (measured on a machine with a load of 45 to 150, so trust only the pattern)

The cache made clean reads several times cheaper, and so the bar higher. Two cores a node (`GOMAXPROCS=16`).
Queueing a read now costs as much as running it, so `crowd.go` holds a batch back and runs the rest on one ticket.
One run showed no gain, and I took it out (fd7ea40). More runs did, and it is back.

| Share of the clean rate | Healthy | Slow disks | Slow links |
|---|---|---|---|
| Equal requests, before `crowd.go` (4 runs) | 85–121% | 94–127% | 56–59% |
| Equal requests, **now** (3 runs) | 84–137% | 89–149% | **62–72%** |
| Requests that differ, before | 57–64% | 53–67% | 46–52% |
| Requests that differ, **now** | **65–75%** | **65–79%** | **53–57%** |
| One in flight (4 runs) | 50–55% | 58–72% | 28–43% |

The tail answered at most 6,800 questions a second, at up to 12.8 million reads. Another key's p99 on its own
connection was lower with the key hot than clean; behind a hot read it was up to three times higher, since replies keep their order.
Ten times the claims (over 490,000 a minute) ran with none lost, doubled or retried, on a counter and on a set of
a million. The slowest took 260 ms, beside saturating readers.

### What is still missed

**The 90% holds, at the median, only for equal requests on fast links.** The rest is reasoned. A dirty read must
wait for a round trip, and on average for half of the one in flight. Clients that keep a fixed number in flight
lose that time: 20,000 in flight and a wait of 4 ms allow 5 million a second, whatever the server does.
Worth trying next: a new question every few hundred microseconds, in place of one in flight. And the second
table needs repeating on a quiet machine.

### One mechanism, in the gate

The server had come to share a hot read in four ways, and three of them decided by themselves that a read was current, where the simulator never looked.
Now a read carries its time of arrival, and `chain.Gate` admits it if an answer has been applied whose question was sent later. The server only stops parsing
at a batch's second waiting read of a slot, until the first has been answered. The simulator's readers wait in pipelines too, and it catches three
new mutants of this rule, at seeds 0, 356 and 838. A place in `Gate.touched` also has 16 more bits of its key's hash, so a key is no longer dirty for sharing one.

The drill now judges the 90%. This is its healthy part with spells of 250 ms, on the machine's one quiet minute (measured, six pairs, with three standard errors):

| | Share of the clean rate | Clean, reads a second |
|---|---|---|
| 128 in flight on each of 64 connections a replica | 77% (72 to 83) | 16.9 million |
| The same, half of them other keys and commands | 72% (68 to 77) | 8.7 million of the hot key |
| 8 in flight | 74% (70 to 77) | 3.5 million |
| 1 in flight | 70% (67 to 72) | 0.56 million |

With 1 ms between nodes, on a very busy machine, the four were 68%, 63%, 41% and 53%. Requests behind a hot read took 1% longer than that read alone.

**So the aim is missed, and the drill fails on it.** The older figures above 100% came from copying one reply for many equal requests, and requests that differed kept 65 to 75%.
A profile says where the rest goes. Queueing reads is now about 3% of a node, and the claims themselves 5%. The remainder is idle time: the nodes that have to ask
used 2.3 cores against 3.1, because readers with a fixed number in flight lose each wait, and a question came back about once a millisecond.

A small model of 64 connections on four workers (reasoned) shows a convoy: one answer wakes all the connections, and their next requests are not seen until the last has run.
With a round trip of 0.4 ms, one queue kept 62%, and serving new input in turn with woken tasks 94%. So the loop does that. On the real nodes, with the
leader also letting the replicas' messages go first, questions were half as frequent again, but the share did not move beyond noise (75% and 74%, on a busy machine).
Two more tries showed nothing and were dropped: starting helpers by the length of the queue (81% against 77%), and yielding every 50 µs (80% against 77%).

In the model, a round trip of 0.8 ms keeps 64%, and 87% with a new question every 100 µs in place of one in flight. That is the next thing to try. With 8 in flight, no policy reached 75%.

**Reads from all replicas against the tail's alone** were not measured with a delay. Replies keep their order, so a dirty read holds up about a round trip's worth of its connection's
later replies. With two million players I put dirty reads at 2% of the peak's, which on five connections to a node is enough to move the median (reasoned). More connections would cure that, and the server cannot.
