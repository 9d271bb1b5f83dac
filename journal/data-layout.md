# How users' data and request IDs lie in the store

The layout itself is drawn at the top of `internal/command/layout.go`.

## The problem

A purchase must be cheap in a set of a million claimants as in one of ten, reads run at 600,000 a
second, and every kv Op is paid for on five replicas. Request IDs outnumber keys: 25,000 a second are
2.2 billion a day. Scan cursors must be plain numbers that work on any replica.

## Choices

These were reasoned. Only the chosen side was built, so no option here lost to a measurement.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Collections | A row for each member, and a count in a header | One packed value reads faster whole (a throw-away program took 4.7 against 14.5 µs for 100 fields), but each purchase would rewrite and log the inventory, and large ones need rows anyway. Packing only the small ones is still worth building and measuring |
| WRONGTYPE | The type is the first byte of each member's field, so a hit is one Get | Reading the header first doubles the cost of HGET and SISMEMBER, 45% of reads. A miss still takes two Gets |
| Deleting a collection | Row by row up to 32 members, else one Clear | Clear is a range tombstone, which later reads pay for. A generation number in each row needs the header on every read, and a garbage collector. 32 is a guess |
| Cursors | Keys are ordered by slot and a 32-bit hash, members by a 24-bit hash, and the cursor is that number | A name does not fit in a number, and a table of open cursors would tie a scan to one node. The price is 3 or 4 random bytes a row, and a player's keys are not neighbours on disk |
| DBSIZE | A count for each chain, one more Op when a key appears or goes | Counting on demand reads 750,000 keys a chain |
| Receipts | 16 bytes of SHA-256 and the replies packed, free of any RESP version | RESP text is 23 bytes for a purchase against 8, and would need translating for a repeat on the other version. A 64-bit or non-cryptographic digest would let a crafted request pass as a repeat |
| UUIDv7 IDs | Their 16 bytes lead the key, so one Forget drops all the old ones | With the slot first, each raise of the horizon would need 41 range deletions a chain |

A TXN's first reply is rendered from its receipt, as every repeat is, so the two cannot differ. One
function gives the bound for both forgetting and refusing an ID, so no ID is forgotten and yet accepted.

The 4 MiB limit on a request bounds neither its effects nor its reply: `SADD` repeats a 1 KiB key in each
of its Ops, and `MGET` may name one 1 MiB value 100,000 times. Hence the limits of 8 MiB written and 128 MiB read.

## Measured

`go test -run xxx -bench . ./internal/command`: Parse and Execute over state in memory, so without
Pebble. The range of three runs, on a 32-core virtual machine that was busy with other work.

| | Time | Allocations | Gets | Ops |
|---|---|---|---|---|
| GET | 0.15–0.16 µs | 0 | 1 | |
| HGET, a hit | 0.20–0.25 µs | 0 | 1 | |
| HGETALL of 60 | 2.6–3.5 µs | 0 | 1 and a scan | |
| A purchase of four steps, with a new entitlement | 3.0–3.8 µs | 1 (176 bytes) | 7 | 5 |
| A TXN that sets a new 10 KB save | 14–17 µs | 1 | | |

A purchase's receipt has a key of 19 bytes and a value of 24. `cost_test.go` holds the Gets and Ops fixed
at 100 and at 5,000 members. The digest is taken in Parse, outside the chain's lock.

## What went wrong

- A purchase first took 6 allocations. I suspected the buffers for digits; the profile showed five
  error values of a string type being boxed on their way into a call, used or not. `errors.New` mended it.
  The time did not measurably change.
- The differential test passed at its usual length and failed on a longer run: Redis 7.0 pages a small set
  of strings, where we return it whole. Both are allowed, so the test was wrong. It now follows Redis's cursor
  to the end and compares everything. The Redis tested against is Debian's 7.0.15, not 7.2.

## Known costs

A collection that shrank from a million members to ten is slow to list until Pebble has compacted its
tombstones. `EXISTS`, `TYPE` and `SET` read a string's whole value to learn its type. The hashes have no
secret seed, so crafted names can share a place and make one page of a scan long.
