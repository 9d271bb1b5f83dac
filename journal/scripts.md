# Scripts

## The problem

A gacha pull, refilling energy or a moving price had to be read, computed in the client and guarded with REQUIRE. On one shared value, 64 clients made 103 such updates a second,
against 5,294 unguarded. Of 19 well-known Redis libraries, ten stopped at Lua. So the API had to be Redis's, and a script had to be unable to hurt a node,
in a build without cgo.

## Where a script runs

Only the head runs a request, and replicas get its effects. So a script is one more command: it needs no determinism, and the draft's savepoints make it all or nothing.
Alone, in an EXEC and as a step it is the same code (`command/eval.go`).

| Question | Choice | Why (reasoned) |
|---|---|---|
| Does a *returned* error undo the writes? | Yes | Everywhere else in Picket an error says "not applied", and in a TXN it must. A Redis script that counts a failure and then returns an error behaves differently here |
| Who knows a SHA? | Only the node that the client reached. It turns EVALSHA into EVAL | Nothing to replicate, a failover loses nothing, and a TXN's digest is the same for both forms. The price is that a forwarded request carries the source, and that a TXN hashes it each time |
| Undeclared keys | At the head, those with the tag of a declared key. None in a read-only script | Libraries build such names. The tag is what erasing and request IDs go by, so both stay right. A replica admits a read by its keys, and fixes only those at one instant |
| Expiry of undeclared keys | The script stops at one that may be due, and the request starts over with it among its sights | Deleting it on the spot was the first idea. But a script that then fails would undo the deletion after it had reported the key gone, against E4 |
| A full disk | Judged by the commands that ran | Otherwise no lock could be released |
| A script's error that starts with MOVED or INDOUBT | Gets ERR in front | Links between nodes act on those words, and in a receipt one would be retried for ever |
| `redis.log` | Writes nothing | A request may run several times, and `command` does no I/O |

**The seed belongs to the request.** At first each run drew afresh. But the head throws a run away if it spends the event's budget, or its reply outgrows its room.
A rare prize with a longer reply would so have been drawn twice, and won far less often than the script says. I saw this by reading; no player's test would have.
`SPOP` and its kin had the same bias, and now share that seed: see [Independent testing](#independent-testing).

## The interpreter

| Option | For | Against |
|---|---|---|
| C Lua 5.1 | Redis's own behaviour, and an allocator hook | cgo. Not tried |
| gopher-lua as it is | Well kept, and counts instructions through its context | No limit on memory. Its library escapes the count. It differed from Redis in 15 of 21 chosen expressions |
| A patched copy | Small changes | A fork to keep |
| Its parser, and an evaluator of our own | Probably the fastest, and no workarounds | An interpreter of our own in a store of wallets. Not tried |
| **Its parser and VM, on a rewritten script, with our tables and library** | No fork, and exact counts | About 4,300 lines, and a call for each index or table |

I had guessed that metering concatenation and the library would be enough. Reading the VM showed more work that one instruction can do:

- `t[5e7] = 1` fills an array of 800 MB. `#t` and `next` can be linear. A table with one string key takes a map of 32 places.
- `==` and `<` on long strings, a long string as a key, and a string in arithmetic.
- `%` loops once for each bit between its operands. `...` and `return x, f()` copy thousands of values.
- Every return walks the list of open upvalues, and every error builds a stack trace in quadratic time.
- The compiler searches its constants linearly, and sets aside 20 KiB for each function.

A table of our own, handed to the VM as a value of a foreign type, solved the first line and read-only globals at once: the VM sends every use of it to a metamethod.

Its compiler also **looked wrong** in several places, which `lower.go` avoids. I found these by reading it, and did not run each unlowered:
`a, b = b, a` on locals; `p = f(p)` for a last parameter; `local f = function` seeing itself; `for ... in` with fewer than three values; loads of nil merged across a jump;
a jump back to a jump; and upvalues left open by a `break`. An error detaches *all* closures of its thread from their variables, so each level of `pcall` has a thread of its own.

**How it was checked.** About 120 chosen scripts, and generated ones of three kinds (programs of assignments, loops and closures; patterns; numbers and formats),
give the same bytes as Redis 7.0.15 and Valkey 9.1. Of errors, only the first word is compared.
Each test run has 2,000 of each kind. A run of 40,000 against Valkey found one difference: the VM's cache of small numbers turns a computed -0 into 0.
Mending that would take a call for each multiplication, so the docs name it and the generator avoids it. With that, all 120,000 agreed.
On a running cluster, redis-py's lock and ioredis's `defineCommand` are in the tests. `redis_rate`, `redsync` and `redislock` were run once, unchanged, and worked.

## Limits

Steps are counted, and the host hears of them every 1,024. At 64 steps to a unit, a script leaves the replica's lock after 65,000, as a long write.
Memory is counted as it is made, and not as it is kept, since only the collector knows that. So `s = s .. x` would be charged quadratically; it adds to one buffer in place.

Measured: 77 hostile scripts (`script/limits_test.go`), on one core of a machine with a load of over 100. Most ended within 0.35 s, and the slowest in 1.06 s.
That one unwound 500 Go frames for each error, which is now charged. The most that one allocated, garbage included, was 47 MiB, apart from 164 MiB for
compiling 7,000 functions, which led to the limit of 1,000. After both changes, at a quieter moment, the slowest took 0.18 s and the largest 47 MiB.

A node heads many chains, and each may have a long write. So past 131,072 steps a script needs one of `GOMAXPROCS/2` tokens. A flood of runaway scripts then waits in line,
and the later ones take over 2 s: of 60 at once, with the whole cluster on two cores, the last took over 3.3 s. No view changed. No quota keeps one client from doing that to the others.

## Cost

`BenchmarkScripts` in `test`: five nodes, the managers and the client on three shared cores, 256 callers, 100,000 requests a run, all TXNs with an ID. CPU is that of all five nodes.

| | µs of CPU, each load three times in a row | In turn, later | Requests a second, in the same order |
|---|---|---|---|
| A purchase as three steps | 119, 120, 112 | 137, 127, 167 | 14,600, 14,000, 15,600; 13,200, 13,000, 10,800 |
| The same as a script | 137, 138, 137 | 173, 137 | 13,700, 13,100, 12,800; 8,200, 12,600 |
| A computed update of one value | 95, 74, 81 | 117, 80 | 15,700, 18,100, 16,400; 9,500, 16,600 |

So a script cost 1.08 to 1.26 times the TXN, against an aim of 1.5. One value took over the 10,000 a second that were aimed for in four runs of five.
The machine's load was over 100 throughout, and a time limit cut the last round short. Measure again on a quiet one before quoting these.

The interpreter alone takes 3 µs and 22 allocations for that purchase (`BenchmarkPurchase`). Its profile is flat.

## What failed

- The fuzzer found a panic within seconds of being given reads as steps. On a damaged state a listing announces more members than it writes, and parsing that reply back ran off its end.
- Members that a command passed over were first charged twice, at a field's price, so one large `LCS` used up a script's steps. The model test found that.
- A channel as the pool of tokens broke the server's tests: it was made inside one `synctest` bubble, and used in the next.

## Independent testing

For scripts and sorted sets together, on a machine with a load of over 100.

**What broke.** Nothing gave a wrong or stale answer, or crashed. Four of the five faults were work or memory that nothing counted.

| Fault | Measured | Mend |
|---|---|---|
| Random picks were drawn afresh when a run was thrown away: `SPOP`, `SRANDMEMBER`, `HRANDFIELD` and `ZRANDMEMBER`, alone, in a TXN or in a script | Two runs of one request differed | One seed for the request. A read that needs the disk is run again too, so this also favoured cached members (reasoned) |
| A streamed `EVAL_RO` claimed 260 KiB, and kept its whole reply | 60 slow readers took a node from 110 to 691 MiB | It claims 8 MiB more, from a part of the budget of its own |
| The steps for a script's failure never reached the replica's budget | Ten failures of a 128 KiB script spent 62 of 1,024 units, for over 160,000 steps | They are reported. Otherwise an EXEC could wait for a long run's token under the replica's lock (reasoned) |
| `INCRBYFLOAT` of `1e-4900` worked out thousands of zeros. Long amounts, and scores such as `5e-324`, were not charged | Loops of them took 11.6 s, and 1 to 4 s | Such a sum is 0 at once, and the others are charged. The slowest of 20 loops took 0.4 s |
| `SDIFF` and `ZDIFF` went through a page of the first set for each other set, at the price of one visit | 160,000 members less 5,000 missing keys held a chain's writes for 7.5 s | They go through what the other set has. Only a time shows this, so it has no test of its own |

For the streams I first sent the reply whole, as a write's is. But some twenty slow readers would then hold up every reply of over 64 KiB, and with the ordinary streams' part five would hold up every stream.

**What is left.**

- The seed fixes the draw, and not the set. If another write changes a set between two runs of an `SPOP`, the second may take another member. So a little bias remains on a contended set, among members so unequal that some replies outgrow their room.
- 40 clients that each looped on a runaway script changed no view, and small reads took at most 10 ms. But with `EVAL_RO`, which a read-only user may send, a `GET` of 200 KB at that node waited 3.6 s,
  since they share four piece makers. With `EVAL` the chain's writes waited 4.6 s. A queue for each user would mend the first.
- `ZUNION` and its kin keep up to 4 MiB of members while they stream, as `SRANDMEMBER` does, and claim none of it (read, not measured).

**What held,** on real processes, each run once:

- Ten clients sent 8,622 TXNs of a script that draws, ranks, expires and sometimes refuses, to any of four nodes, while heads were killed or paused seven times and runaway scripts ran beside them.
  Each was applied once or not at all, and repeats gave the first reply. 6,676 `EVAL_RO`s saw the board and its total agree, and no older than the last acknowledged write.
  The feed replayed to the same board. A restore of the tag, and one into a new cluster, gave the same board and replies. After `TAGERASE` every repeat got `IDERASED`.
- Replies of 8 MB, and each RESP3 type, came whole through a node that is no member.
- Beside the last release, and before `picket upgrade`, scripts, reads as steps and `ZADD` were refused, and spent no ID.
- 103 scripts aimed at the rewriting (closures, loops, `pcall`, varargs, metamethods) were compared with Valkey. Five differed: the order of evaluation twice, a key given twice in a constructor,
  no `arg`, and `;;` is accepted. The docs name the first four.
- Two tags of a slot shared a request ID, timed and not. Erasing one struck only its receipt, which held data from an undeclared key.
- While 60,000 keys ran out at one instant, scripts that looked at undeclared ones found none once their `TIME` had passed it, and all before.
- 150 sorted sets, in about 110 MB against a cache of 64 MiB, gave the right ranks and ranges, alone and in scripts: cold, on a node with damaged tables, and after a restore to a time.
  A first try of the last restored to before the sets were made, since the test had left `picket archive` at a cut every 30 s.
- On a nearly full disk, a script that deleted and then added was refused whole, one that only deleted ran, and a refused TXN kept its ID.

Not tried on real processes: a clock in doubt, a read-only user, a rollback after the roll, `picket import`, and moves between chains.

## Left to do

- Functions were first planned as a row in every chain, and were [built otherwise](functions.md).
- The simulator, the drills and the audit send no scripts yet.
- Read-only scripts could use their whole tag, as `TAGEXPORT` does.
- `coroutine`, `loadstring`, and `cjson`'s settings.
- A TXN's digest could take the cached SHA-1 in place of the source, if long scripts turn out to be common. That changes a stored format, so it has to come before a release.

## Taking turns

A long script runs beside the replica, so leases, small reads and other chains go on. A node runs scripts of over 130,000
steps on at most half of its cores, and any more of them wait their turn. That also bounds their memory. A read-only
script of over 16,000 steps takes turns with the node's other large reads, such as those of over 64 KiB.

## The finer rules

[The manual](../docs/use/scripts.md) has the main ones. These hold too.

**Limits.** A source has up to 65,536 tokens, 1,000 functions with about 5,000 constants in one, under 200 locals, and 400 chained operators.
Calls nest about 500 deep, `pcall`s 16, and a reply's tables 32. Memory counts the strings, tables and functions that a run makes, even if they are dropped again.
The standard library is charged for its work. A node keeps 16 MiB each of idle scripts from `SCRIPT LOAD` and from `EVAL`.

**The global functions** are `assert` `error` `pcall` `xpcall` `ipairs` `pairs` `next` `select` `unpack` `type` `tonumber` `tostring` `getmetatable` `setmetatable`
`rawget` `rawset` and `rawequal`. `cjson` has `encode`, `decode` and `null`. `redis.set_repl` takes only `REPL_ALL`.

**Differences from Redis's Lua:**

- `pairs` and `cjson.encode` take keys in the order that they were added. The length of a table with holes may differ too. Lua promises neither.
- In `t[i] = f()` and `i < f()`, a local `i` is read before `f` can change it. Of two values for one key in a constructor, the last stays.
- About one power, logarithm or angle in a thousand differs in its last bit, and `sinh`, `cosh` and `tanh` do so more often.
- Arithmetic gives 0 where Lua gives -0. Error texts do not name variables.
- The word `NOSCRIPT` in an error is sent as `\x4eOSCRIPT`, wherever it stands.

**Other cases:**

- The last three digits of `TIME` number the chain's writes within the millisecond, up to 999.
- A script that only deletes works on a nearly full disk, but not in a TXN, which must store its reply.
- A script cannot be the command of a `REQUIRE`. In a `MULTI`, an unknown `EVALSHA` aborts the `EXEC`, except in a repeated TXN.
- A repeated TXN gets its first reply even if no node has its script.
- Cluster clients send `FUNCTION LOAD` and `DELETE` to every master. So each node accepts once a `LOAD` of the very source that is loaded, or a `DELETE` of a library that was lately deleted.
