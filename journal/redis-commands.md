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
