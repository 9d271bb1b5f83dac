# Reads go from the input's bytes to the output's

**The decision:** a connection splits up to 32 requests ahead, without consuming them. The common reads are rows of data, and are
answered with no `call`, `Request` or `execution`. A long record in the cache has an index, and a checksum for each part.

**The aim was 2.5 times the reads for each CPU second, and the prototype's 0.6 µs. Both are missed:** reads alone gained 1.7 to 2.0 times.

## The problem

Parsing, fetching and answering a read took 3.4 µs at the peak, against the [prototype](limit.md)'s 0.6. [Gathering](read-path.md) had overlapped
the misses to memory, but each read still took a `call`, a `Request`, an `execution` and the session's checks. Any write ended a gathering.
One `HGET` fetched and checked a whole inventory, and so did each member when it applied a purchase.

## The design

| Part | Why |
|---|---|
| `resp.Peek` splits a request and leaves it in the input | A limit can stop the connection anywhere, and nothing has to be put off or kept. `read-path` refused this, since a throttled client would be split many times over. So a batch whose first request is no read ends there, and any other wastes 31 splits at most |
| A request that the batch cannot answer is dispatched in its turn, and the batch goes on | One loop serves pipelines with TXNs and dirty reads, and P1 needs no new rule: a read still looks for its lane |
| A row has a type, what to fetch, and a form (`command/rows.go`) | 17 commands lost their functions. The form and the listing are written once. The fetch is written twice, for an `execution` and for bytes in place, and a test holds the two to each other |
| A `Lookup` never gives an error. It declines | Every error text, and all waiting, stay on the general path alone |
| The session gives its `Rights` once for a run of reads | A bit for each row, worked out at login. There are none in a MULTI, before a login, or while the node stops. A tenant's patterns are checked for each key |
| A key with deadlines is answered if its alarm is still to come | That is the first test of E3 on the general path too |
| A large value is read from its file straight into the output | The file is pinned while the cache still has the reference, and is read after the shard's lock has gone |
| A record of 512 bytes or more is cut into parts, between members whose first four bytes differ | Those bytes are a member's type and hash, so the index needs no names. A change keeps the other parts' checksums, even if it moves them |
| A part that fails its checksum voids its whole item | Writes pass a damaged item by, so its sound parts would go stale |
| The checksum is the hash of Go's maps, and no longer a CRC | It is quicker for short runs, and never leaves the process. It misses one change in 2³², where a CRC finds every single bit |

## What it gained (measured)

All the cores were shared with other work, at a load of about 45 on 32, and the same binary's cost moved between 2.3 and 6.5 µs from one minute to the next.
So each comparison is a pair of one-node clusters at once *on the same core*, and only the ratios mean much. Every ledger was correct.

Reads alone, saturated, with 8,000 to 10,000 players. One pair for each step:

| Step | Before, µs | After | Times |
|---|--:|--:|--:|
| The batch and the rows (`b2d275a9`) | 2.26 | 1.50 | 1.51 |
| The index (`d3b38158`) | 2.09 | 2.12 | **0.99** |
| A tighter listing; items asked for six reads ahead; fewer calls to open one (`ada48580`) | 1.40 | 1.21 | 1.16 |
| All, against the commit before them: two pairs | 4.01, 3.76 | 2.04, 2.22 | 1.97, 1.69 |

The last row, and the next table, include what else changed in those days, such as the event loop.

| Load, on one node | The connections' CPU before, µs | After | All CPU before | After |
|---|--:|--:|--:|--:|
| 24 reads to a write, 80,000 a second: two pairs | 5.71, 5.01 | 4.41, 3.77 | 7.51, 6.51 | 6.16, 5.17 |
| Reads alone with real saves, 80,000 a second | 4.66 | 3.53 | 5.47 | 4.19 |
| 1,000 connections, 15,000 a second | 29.7 | 26.2 | 41.2 | 38.2 |

Other reads, 400 at a time on 1,000 keys, as times the reads for each CPU second. Each figure is one pair of 0.4 s, and two pairs can differ by a third.

| Read | Times |
|---|---|
| `GET` of a few bytes; with a deadline; of 900 bytes | 1.67, 1.40; 1.65, 1.74; 1.62, 1.45 |
| `GET` of 10 KB from the page cache | 1.07, 1.13 |
| `HGET` of 10 fields; of 1,000 | 1.79, 2.07; 6.26, 5.85 |
| `HMGET` of three fields in 1,000 | 4.61, 5.58 |
| `HGETALL` of 10 fields; of 1,000; of 30 long ones | 1.67, 1.48; 1.46, 1.80; 1.11, 0.75 |
| `SMEMBERS`, `ZSCORE` | 1.79, 1.78; 1.92, 1.31 |
| `EXISTS`; `TTL`; `ZRANK`; `MGET` | 1.19, 1.32; 1.09, 1.00; 1.20, 1.03; 1.20, 1.12 |
| `SRANDMEMBER`; `PING` | **0.89, 0.96; 0.93, 0.95** |

## What failed, and wrong guesses

- **The index did nothing for the main job's reads.** I expected a tenth. `HGET` is a fifth of them, and what it saves, `HGETALL` pays in checks of several parts.
  It stays for large keys, and for applying, which it lets touch one part.
- **With the gathering gone, reads that are no rows got slower:** `EXISTS` 0.75, `TTL` 0.82. They were parsed twice, and each read the clock.
  Now any short read of one key runs in the batch, on one shared `Request`.
  Random picks were left out at first, and fell to 0.75: one that was declined would draw afresh, and long members would come up too seldom. Now a read's seed goes by its number on its connection.
- **A record of 14 KB nearly always straddles two of the cache's pages,** and was copied whole for one field. Copying only the parts that are read took `HGET` from 3.2 times to 6.
- **A large value that was not in the page cache was tried twice** (0.76 to 0.90 on tmpfs, where every try fails). The batch now passes on what it has found. That was not timed again.
- **Finding all of a batch's replicas in one short loop, with the first tighter listing, gained nothing** that a pair could show (4.63 against 4.64).
- **"Hash each key once" was not built** (reasoned). The slot's CRC and the two hashes in a kv key are part of the disk format, and players choose keys, so the cache's own hash must stay seeded.
  The dirty set's is taken only while the chain has a dirty key. The lease is checked for each read, against one reading of the clock, which costs less than grouping reads by chain.

## A second look, by someone else

**It found no wrong answer in this path.** Four real nodes with caches of 2 to 4 MiB, so that items straddle pages, met kills, pauses, cuts, splits, merges, purges, and a roll from `e1856781` and back.

- A million pipelined requests got the same bytes as from the commit before this work. They had writes, logins, tenants, `HELLO`, `RESET`, `MULTI` and blocking reads among them, and came in pieces of any size. So did 15,000 mangled pipelines.
- In over a million reads of tags that each write sets whole, none was torn or went back in time, and none showed a key after its deadline. With [the export's mend](bugs/export_shows_two_instants.md) taken out, 9 of 1,834 exports were torn; with it, none of 19,000.
- The tests of parts and of listings pass on an emulated arm64, and the cache's with the runtime's other hash. Go's source promises to keep `memhash`. No Go after 1.26 was at hand.
- **Five hand mutations had nothing to fail:** the lease's clock read before the read, a slot that has moved, a removed user, and both halves of a link's fence (P3). Each now has a test.

Timed again as times the reads for each CPU second, the median of nine pairs on shared cores:

| Read | As found | Now | Why |
|---|--:|--:|---|
| `PING` | 0.91 | 1.57 | The error for an unknown command, which every session command made and dropped, is now worded on demand |
| `SRANDMEMBER`, `HRANDFIELD` | 0.80, 0.75 | 0.96, 1.00 | The seed, above |
| `STRLEN` of 10 KB | **0.82** | | It is declined, and then reads the value. Taking the length from its reference gave 9.4, and was left out: the drills read long values through `STRLEN` |
| `HGETALL` of 30 fields of 100 bytes; of 600 | 1.06; 0.96 | | |
| `MGET` of two keys | **0.81 to 0.95** | | It pays for its place in the batch, and then takes the general path |
| A read that gets `WRONGTYPE` | **0.67** | | It is run twice |
| `GET` of 10 KB from the disk, 400 at a time | **0.41** | | The loop [no longer starts the fetch](never-lengthen-a-stall.md), so each read puts a disk reader to sleep. Without `cachestat` it is 1.25 |

Three of those now stay in the batch. `STRLEN` still reads its value. `MGET` and `EXISTS` of several keys run on the batch's own `Request`, over a `Peek`.

| µs of a node's CPU for each, 400 at a time on shared cores (measured, in turn) | `e1856781` | `a4e8176f` | Now |
|---|---|---|---|
| `STRLEN` of 10 KB | 2.86, 2.48, 2.91 | 3.82, 5.20, 4.51 | 2.21, 2.15, 2.31 |
| A read that gets `WRONGTYPE` | 1.14, 1.33, 1.20 | 1.64, 2.23, 2.43 | 0.68, 0.77, 0.67 |
| `MGET` of two keys | 1.51, 1.57, 1.65 | 2.16, 2.18, 2.23 | **1.72, 1.97, 1.67** |

That left `MGET` about a tenth slower than it was. The `Peek`'s copies are a quarter of it, the look for overdue keys a seventh, and parsing its first key twice about a tenth.

It now looks at each key once, with no `execution`, unless one has had a deadline. In two turns of three runs on shared cores, 400 at a time, it took **2.25 to 2.41 µs**, against 2.69 to 2.94 before and 2.67 to 2.76 for `e1856781` (measured).
With a key that has had a deadline it takes the old path after one more look, which was not timed.

## What stands in the way

A profile of reads alone is flat: these are shares of the node's CPU.

| | Share |
|---|--:|
| Asking for memory, which stalls | 9% |
| Finding the slot, the replica, its gate and its chain: four misses that the prototype lacks | 9% |
| Listing inventories | 6% |
| The slot's CRC, the kv key, and the member's hash | 6% |
| Checksums, and the shard's lock | 6% |
| Some fifty functions of under 2.5% each | 35% |
| The kernel, the event loop, and the rest | 29% |

A read is still about four times the prototype's instructions (counted from the code, as the machine has no counters). Left to try:

- Key the cache by the user's name, and take the slot from the item, as the prototype does. That is worth the 6% above.
- One flat row for each chain, with its gate and the two flags that a glance reads.
- With 1,000 connections a batch has one read, and its misses come one after another: about 6 µs of 38. Only batching across connections can overlap them.

The product's code grew by about 1,000 lines, half of them in the cache.

## Tested by someone else: several keys in the batch

- 212,680 replies to random pipelines were the same as those of `e1856781`, byte for byte, with both protocols, a tenant, forwarding and values near 64 KiB.
  That run waited 400 ms after each expiry. With 8 ms, 27 of 442,659 differed: in those looked at, the release still showed a key that was past its deadline.
- Of 18 million `MGET`s, `EXISTS`s and `STRLEN`s beside TXNs that moved coins, none was torn, stale or overdue, while nodes were paused past their leases or killed.
- Not tried: damage, and TLS.
