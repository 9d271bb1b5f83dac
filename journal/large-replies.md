# Large replies and large transactions, a second time

**Decision: every large read is a stream, whose first piece is up to a MiB and is made in a buffer that is used again. An EXEC carries its session's replies with it.
When transactions have used up their memory, one of them may overdraw.** These replace three mechanisms of [fair shares](fair-shares.md).

## The problem

`collectors`, which reads inventories of 20,000 to 55,000 items, was up to 45% slower than on `622ca45`. A read ran up to three times: in the event loop until it outgrew 64 KiB,
whole until it outgrew 1,088 KiB, and as a stream. And the server was meant to have fewer mechanisms than before, and had more lines.

## Measured

`PLAYERS=5000 RATE=50000 FOR=6s FLAGS="--job-again --job-rate=4000" bench/measure collectors`, in turn, with the load on the same twelve cores, which it fills.

| | Turns a second | Against the row above |
|---|---|--:|
| Before (`29d0b81`) | 1,405, 1,532 | |
| No separate whole read (`dccfaea`) | 1,574, 1,724 | +12%, +13% |
| The first piece's buffer comes from a pool (`203fb5b`) | 1,686, 2,017 | +7%, +17% |

An earlier set of 8 s gave 1,481 before, 1,563 with the first step, and 2,193 for `622ca45`, which counted a turn even if its read was refused. Less its 3,530 refusals, that is 1,825.

The second step came from a profile: growing the reply's buffer was 13% of a node, and collecting the old buffers 8%. What is left is 60% in walking the fields and encoding them, at about 70 ns an item,
and 10% in the kernel's copy. So the floor for this way of storing an inventory is under twice today's rate (reasoned). Going further would mean keeping encoded replies, for a job that nobody waits for.

The first piece is held back in `command`, and not gathered by the server. So an error that comes within the first MiB still replaces the reply, where it used to cost the connection.

| Also replaced | By | Gain by itself |
|---|---|---|
| The session merged its own replies, such as a PING's, into an EXEC's. So the pipeline had to gather a stream, up to 8 MiB | They are steps of the request, which only a node may send | A limit and an error fewer. No speed |
| Once half of their memory was taken, each transaction reserved the 10 MiB that it might come to | Each claims what it holds, and one at a time may overdraw | A large one behind fifty idle ones waits 1 s, where it waited 6 (simulated clock) |
| A pool of lanes, and a flag for those that must not go back to it | The garbage collector | None. It costs an allocation of 200 bytes for each write or dirty read, under 0.1% of the CPU (reasoned) |

## Designs that would be shorter, and why they were not built (reasoned)

The aim was fewer lines than `622ca45` had, so each of these was sketched against the tests, and its lines counted.

| Design | Would save | Why not |
|---|--:|---|
| A connection of its own for each client that is forwarded, served as any client is. No notes, credit or pauses | 400 | Connections grow as clients times nodes, each with a TLS handshake, and clients with one request at a time no longer share packets. A call that is rerouted behind a large reply could deadlock |
| No pauses on a link: a reply that outgrows its credit fails without effect, and a stream gets a connection of its own | 60 | The far node would see a relay that waits for a slow client as stalled, and cut it off |
| A page of a scan or of the feed as an ordinary read, on the shared links | 35 | DBSIZE and the feed's search among members still need to wait for replies, and pages would queue behind large reads under a deadline |
| No second run for a write: one that might have a large reply goes alone | 100 | A pipeline of GETDEL, or of writes and reads in turn, would take a sync for each |
| A goroutine for each call that waits, in place of the pipeline's state machine | 300 | A wake-up costs [several times a read](event-loop.md), and a tenth of requests wait |

My wrong guess was that these changes would save 200 lines. They saved 60. What remains is there for a promise to clients, and each promise has its test.
