# The rest of Redis's commands, and streams

**Decisions.** Streams number their entries. Set algebra works through one range of hashes at a time. Random picks are exactly fair. Floats have x86's 64-bit mantissa.
Every one of these counts its work, and leaves the event loop beyond about 2,000 members.

## Streams

An append must cost the same however long the stream is, and support wants the *last* lines, but `kv.Reader` cannot step backwards.

| Option | Against (reasoned) |
|---|---|
| Entries under their IDs | needs a reverse scan in the store, the overlay and every fake; `MAXLEN` must scan for the oldest entry, past the tombstones of earlier trims |
| Under their inverted IDs | the same trouble, for `XRANGE` |
| **Under consecutive numbers** | finding an ID is a binary search, and `XDEL` could not be added. A ledger should not have it |

An append is one lookup and two writes, and trimming one more. **Measured** on five nodes of a busy machine, with four clients: the median `XADD` took 1.9 ms on a new stream and 2.3 ms on one
of a million entries, and `XREVRANGE COUNT 10` 0.22 ms on both.

## Random picks

Members lie in the order of a hash, so the obvious pick is the first member after a random hash. Loot tables will use this command, so I measured it, with 2,000 picks for each member:

| Members | Pick | Least and most picked, against a fair share | Chi-square (fair: about the count) |
|---|---|---|---|
| 10 | after a random hash | 0.12 and 3.5 | 23,235 |
| 10 | chosen | 0.95 and 1.04 | 11 |
| 500 | after a random hash | 0.001 and 5.5 | 863,707 |
| 500 | chosen | 0.93 and 1.08 | 529 |

The chosen pick draws a range of hashes and a position in it, and tries again if nobody is there. It reads about 32 members, whatever the set's size.

## Set algebra

The first version held the whole result in a map, up to 16 MiB, which nothing accounted for. All sets share one order, so the second takes about 1,024 members at a time, and runs twice, since a reply
starts with its length. It looked each member up in the other sets, and an `SINTERCARD` of two sets of 500,000 ran out of its 1.5 s. It now scans them unless they are over four times as large.
**Measured** on a busy machine, with two sets of 200,000: `SINTERCARD` 0.19 s, and with Python reading the reply, `SINTER` 0.48 s and `SUNION` 0.52 s. The limit of a million visits follows from those.

A short reply says nothing of the work behind it, so a read asks its `Sink` before it takes long, and is then run like one with a large reply.

## Against Redis

`TestAgainstRedis` sends random sequences to both. With all commands drawn evenly, most would only meet a key of another type, so a sequence usually keeps to one family.
6,000 sequences of 150 commands matched Redis 7.0.15. Two cases are left out: 7.0 says "Elements are too large" when `XADD 1-*` runs out of sequence numbers, where we say that the ID is too small;
and `INCRBYFLOAT` can make a string of 5,000 digits, which is over our limit for `LCS`. [The next section](#what-redis-70-cannot-check) says what that version cannot check.

## What Redis 7.0 cannot check

Tests send random sequences of commands, in RESP2 and RESP3, to Picket's executor and to whatever `redis-server` is installed, and compare the replies
(`internal/command/redis_test.go`, and for transactions `internal/server/multi_test.go`). So far that has been Debian's **7.0.15**, with no cluster mode. It could not check:

- whatever 7.2 changed in a reply or an error's text, and `WAITAOF`, which 7.2 added; the `HEXPIRE` family, which came in 7.4;
- the digits of scores, `ZRANK ... WITHSCORE` and the commands from Valkey 9, which have tests of their own;
- what only a cluster says: `CROSSSLOT`, and the refusals of `MOVE` and `COPY DB`;
- what Redis leaves open, which has tests of its own: which members are picked, IDs from `XADD *`, how much `~` trims, and `KEYS`, `RANDOMKEY` and `WAIT`.

## The finer rules

[The manual](../docs/use/commands.md) has the main ones. These hold too.

- **Refusals** quote the key and what was found as in Go, cut at 128 and 64 bytes and followed by `...`. A TXN's reply leaves that out for a user who may not read each `REQUIRE`'s keys, or run its command.
  `OUTCOME` and the feed leave it out unless the user may send every read of every type. Under `LT`, `LE`, `GE` and `GT`, text that is no integer is an `ERR`.
- **A repeat** may differ in its routing key, in `TXN` or `FCALL`, in the case of command names and ops, and in RESP version, though a read's reply keeps its first shape.
  A TXN that names several tags gets `IDREUSED refused` only if none of their uses was applied. An ID that is no UUIDv7 counts toward the 8 MiB once for each tag.
  A UUIDv7 may be in either case. A chain that leaves a node frees its IDs' room over a day, or at a purge.
- **Limits.** Work that is undone still counts. `SUNION`, `SINTER` and `SDIFF` visit their members twice. A picked member counts 32 bytes more, so algebra on sorted sets gives about 90,000 short ones.
  During `NOSPACE`, a TXN's deletions may stand beside `REQUIRE`s, and `TAGERASE` works only outside an `EXEC`.
- **Sorted sets.** `REQUIRE` compares a score with an integer, or under `EQ` and `NE` with text. A score of -0 is kept as 0.
- **`XREAD BLOCK`.** A `+` that had to wait gets all the new entries, where Valkey gives the last. A node that cannot read the stream for about 6 s says `UNAVAILABLE`, and one that is cut off may take 5 s to notice.
  A node that stops answers `MOVED`, or `UNAVAILABLE` to a wait with `$` or `+`. After `PICKET DIRECT`, so does one that loses the stream. A change to the user ends the wait and the connection.
  A client that closes its sending side counts as gone. A waiter has `flags=b` in `CLIENT LIST`, and its wait is no part of any latency. In a `MULTI`, a TXN or a script it does not wait.
- **Scans.** A cursor is a number below 2^46. A page ends after about 4 MiB, or as many steps of a slow `MATCH`; otherwise a collection of up to 128 members comes in one.
  A node that is new, has a new address, or starts on a copy of its folder, covers every chain for an hour. A tour of one replica of each master meets every key while the map stays the same.
- **Connections.** `MOVED` comes only in a stopping node's last three seconds, and after the first it spares a client that seems to have no map. `PICKET DIRECT` still forwards the feed.
  If a chain loses a member while a key is being written, a read of that key with many replies behind it gets `UNAVAILABLE` after 20 ms.
  At `--max-clients` a node closes the oldest connection that has not logged in, or else says `ERR max number of clients reached`. It runs one TLS handshake at a time for every two spare cores, and the newest goes first.
  A slow client's connection is closed if the rest of its reply [outgrows the disk](spools.md#the-rules).
- **Figures.** `INFO keyspace` counts in `expires` the keys that have a field with a deadline, and beyond 10,000 estimates it and `avg_ttl`. In `commandstats`, `EVALSHA` counts as `eval`, and a transaction as one `exec`.
  `MEMORY USAGE` samples 64 members, or up to 4,096. `CLUSTER SLOT-STATS` walks the slots' keys, and gives up after 1.5 s.
- **The slow log's** limits grow by what the distance between regions adds. A request's time is how long its reply came after the one before it. `queued` includes earlier attempts.
  An ID is left out if it has a hash tag in braces, or contains its key's tag of four bytes or more.
