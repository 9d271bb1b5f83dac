# Transfers across slots

**Decision.** A transfer is three ordinary entries: *take* at home, *deliver* away, *settle* at home. An outbox in the home chain's state drives them.
Its steps name goods (`GIVE`, `HGIVE`, `SGIVE`) rather than commands, so the store derives the refund. The away chain remembers each delivery until the home chain
says that it is settled, and not for a time. [docs/use/transfers.md](../docs/use/transfers.md) is for users, and rules T1 to T6 are in [the protocol](../docs/design/protocol-features.md#transfers).

## The problem

The shop sold a drop with two TXNs and a third to give the unit back, plus a `Settle` job for servers that crashed in between. That was 88 lines which every game would have to get right,
and a unit stayed lost until somebody ran the job. A gift between two players had no safe form at all.

## Options

Only the chosen design was built. The others lost on reasoning, not on a measurement.

| For | Option | Why not |
|---|---|---|
| Atomicity | Two-phase commit with locks | A reader never sees the middle. But every read and write must look for a lock, a drop's stock would be locked for two commits a claim, and a chain that is down blocks keys on chains that are whole, against promise 4 |
| The refund | The caller sends compensating steps, as in a saga | They can be wrong, and they can fail. "A refund cannot fail" would be the caller's problem |
| A refund that does not fit | Reserve room, and refuse writes that would take it | Every `INCRBY`, `SET` and `DEL` would have to look for reservations |
| | Keep it in the outbox until it fits | Nothing is lost, but the transfer may never end, and it pins the floor below |
| | **Pay it into a key beside its own** | Chosen. It always ends, and the goods stay under the player's tag |
| Delivering once | A UUIDv7 request ID | If the home chain is down for longer than `request-retention`, the retry gets `IDEXPIRED`, and nobody can ever tell whether to refund |
| | A request ID that is kept for good | Right, but every transfer would leave a row for ever |
| | **Serials with a floor**, as in Raft's client sessions | Chosen. An inbox holds about as many outcomes as there are transfers under way, and no clock matters |
| Waiting | Hold the connection, and poll | One transfer at a time on a connection, and clients such as rueidis share one |
| | **Run the request again behind its settlement** | Chosen. The pipeline knows nothing of it, and the reply is by construction what a repeat gets |

A caller who waits too long gets `INDOUBT` rather than `PENDING`. A status reply raises no exception in any stock client, so careless code would take the rare `PENDING` for success.
`INDOUBT` makes the retry loop that it already has for TXN do the right thing.

The sides go by hash tag and not by slot. One pair of players in 16,384 shares a slot, and a rule that went by slots would treat their trades differently, which no test of a game would notice.

## What the floor got wrong at first

Both were found by thinking through a restore, before any code ran.

- A plain counter starts again from an old number after a restore, below the other chains' floors. So a serial is at least the chain's time.
- A backup may have the home chain with a transfer pending, and the away chain as of later, when the floor has passed it. The transfer could then never end.
  So the away chain also keeps a copy of each outcome among its timed request IDs. Only a delivery below the floor looks there.

At first a backup could still hold half of a transfer that began and ended while it was taken. One cut across all chains would mend that with no pause, but every chain's snapshot would stay pinned
for the hours that a full backup takes, and the death of one source would spoil it all. So `backup --pause-transfers` stopped deliveries instead, which at 2 TB is hours without a trade. It went once the feed could [bring snapshots forward to a cut](backup.md), with nothing pinned.

## A drop that did not sell out

The `sell-out` drill passed once, and then on a busier machine ended with 96 sold and 4 left. Nothing was lost. Its claims started at the drop, and 39 in 40 could not pay.
At 833 claims a second and 40 ms each, some 30 units were always on their way to a refund, so near the end those who could pay found none, and were refused for good.
The docs had already told users to start at the player for that reason, which was a way round a defect and no cure.

Now the home chain counts what pending transfers hold of each key, and a transfer that lacks only that gets `TRYAGAIN`. It holds nothing while it waits, so there can be no deadlock.
The away half must not wait in the same way: two players who each hold what the other asks for would wait for ever. The drill is unchanged.

It has since sold exactly 100 in three runs of three, on overbooked cores (load averages of 160 to 270, one run on two cores). The price is time: the last units go round until a claimant who can pay gets each,
so with the drop as home the slowest claim took 14 to 25 s, against under 2 s with the player as home. In a fourth run, at a load average of about 35, it took 1.5 s, the failover included.

## Measured

On a 32-core machine that was busy with other work (load average about 25), so the times are rough. One run of `picket-lab drill sell-out --seed 1`, before that change: 7 nodes, 64 chains,
8,000 claims of which one in 40 can pay, and the head of the drop's chain killed after 2 s.

| Home | Sold | Claims a minute | A sale, at the median | The slowest claim |
|---|---|---|---|---|
| the drop | 100 | 49,960 | 28 ms | 1.0 s |
| the player | 100 | 49,990 | 8 ms | 1.1 s |

With `picket dev` (400 chains, 5 nodes) at a load average of 140, one Python client pipelined 50,000 `NOWAIT` gifts out of one wallet. To 500 players, all had arrived after 5.8 s, as fast as they were sent.
To a single player they took 10.1 s, since only 64 are under way between two chains.

The simulator caught each of eight broken T rules within its first four seeds.

## Speed

**Five nodes carry about 43,000 transfers a second, and the aim of 50,000 is missed.** `bench/features transfers` sends gifts between 20,000 players of uneven popularity on 40 connections, and checks every wallet.
These are single runs on quiet machines of 32 cores. An earlier figure of 15,000 was from 11 busy cores, at about the same cost for each.

| | Transfers | A second | µs of the nodes' CPU for each |
|---|--:|--:|--:|
| f119db84 | 200,000 | 39,500 | 626 |
| With the changes below, and the other work of their day | 200,000 | 43,700 | 564 |
| The same, while it was profiled | 500,000 | 43,000 | 571 |
| Redis, as a script, with one copy and no log | | 110,000 to 114,000 | |

| Change | Its share of a profile on five crowded cores |
|---|---|
| A settlement gets a dry run only if its keys are not in memory, like any write | From 3.8% to none. But the real run now meets the misses, and rose from 3.4 to 5.5 |
| Goroutines are kept for the next transfer, with their stacks | Growing stacks fell from 3.8% to 2.2, and ending goroutines from 1.2 to under 1 |
| A record's search compares eight bytes at once. An outbox's serials share their first four | Patching records fell from 3.5% to 2.0 |

On the quiet machine, applying is now 19% with its fetching, the take 10, the delivery 4, the settlement with its carrying 11, the caller's repeat 4, write-backs and flushes 10, and the log 6.
A transfer changes about a dozen keys on each of five replicas: wallets, the outbox, the inbox, labels and the escrow. Each change to an outbox checks, shifts and sums the whole record, which a deep pipeline makes several KB.
4 points of the take are lookups of request IDs in the tables, since the benchmark makes its IDs seconds ahead.

**A shallower pipeline lost.** I expected a third of the write window to shrink the outboxes, and so the cost. It gave 29,800 a second at 635 µs, against 38,600 at 573, on a busy host.

**Several deliveries or settlements in one entry** were not built. Among 400 chains, each has 125 transfers a second at the aim, which is under one for each group commit (reasoned). Their packets and syncs are shared already.

## No give, and scripts away

**The problem.** A new user needed four tries for a chargeback. A receipt needs a tag of its own, and so a transfer, but a transfer needed a give, and `GIVE` is refused once
the coins are spent. What worked was to mint a dummy coin at the player and give it back. A receipt could not extend a pass at all, since that takes a script.

**Decision.** Both rules are lifted from format 11, with no new command. The choices are reasoned, and `transfer_script_test.go` shows each case.

| Question | Chosen | Rejected |
|---|---|---|
| Where does the code come from? | The parcel has it, as of the take, within the same 64 KiB | Looking it up at the delivery. A flush or a deleted library would refund a paid receipt, a new library would change a pending transfer, and a restore or an export would need the catalogue |
| Whose rights? | The parcel has the user's rules, if it has a script | The away node's users file, which differs during a reload, and may have lost the user. Key patterns alone, which the parcel had already, would let a script run a barred command |
| What is a repeat? | The digest has a script's SHA-1 and a function's name | A TXN's digest and fingerprint. That pair exists only because TXNs were released with the source in their digest |
| The script's reply | Dropped | Keeping it. It would be one player's data under another's tag, where no erasure finds it. An error is kept, and cut to 512 bytes, since a settlement cannot fail |

**A trap.** A repeat is known by its slot, its ID and the digest of its steps. Gives always name the home, but other steps need not. So `refund` with the same steps from two receipts
that share a slot would have been one request, and the second refund lost. With no give, the digest has the home's tag too.

**What it costs.** Reading the rules of `txn-only` was measured at 550 µs, which each delivery would have paid. So a process keeps the users that it has read.
A take is cheap however long its script will run, so with `NOWAIT` one user can queue work for the away chain, and delay other transfers on that route.
Each transfer logs its whole library at home, once more for each further payee, and sends it away. A library of over 64 KiB cannot be called.
A restore that must run a lost away half again runs its script again, which may draw other random numbers.

### Tested by someone else

**Three bugs, all mended:** [a tenant's feed showed a script's error](bugs/feed_shows_a_scripts_error.md), [a cut error could say `MOVED`](bugs/cut_script_error_is_armed_again.md),
and [a script's own word became `INDOUBT`](bugs/new_head_gives_a_scripts_own_word.md) when the head moved.

**Faults.** A tenant with `txn-only` sent about 8,800 transfers to six nodes, with repeats, in each of three runs, the last after the mends. They had no give, a give, or a further payee.
Their function drew random numbers, refused a quarter of them after it had written, and never ended in one of 400. There were two splits, a kill, a pause, a replaced library and a kill of all nodes.
Then came a restore into five chains, `restore --tag` of a player and of a receipt, and `restore --chain`, each followed by a repeat of every transfer.
No half ran twice or in part, and each that was undone was listed. Up to the whole restore the wallets added up too, and before it no outcome changed. After the partial restores the wallets were not counted.

**Also held.** Beside e1856781, all 216 requests of the new forms were refused below format 11, and their IDs worked after the upgrade. A half at the very edge of the limits on writing, reading or steps still ends.
No script, payee or line at home got past a user's keys or `-xtrim`.

**What one user can queue.** Each row is one run of 200 requests to one chain, with three nodes on three shared cores. An idle probe takes 6 ms, and reads and other chains were not delayed.

| Sent | A transfer on that route waits | A TXN on the away chain waits |
|---|---|---|
| `NOWAIT` transfers of an endless script, taken in 23 ms | 21 s | 6.3 s |
| Pipelined TXNs of the same script | 22 s | 22 s |
| On e1856781, `NOWAIT` transfers with seven `SETRANGE`s of 1 MB | 16 s | 5.4 s |

**That is not bounded.** A lower limit of steps would leave the last row as it is, and would refuse for good a receipt whose function works in a TXN. It takes a quota on a user's pending work.
Unlike a pipeline, the queue is stored, so closing the connection or removing the user does not end it (reasoned).

A script's error outlasted the erasure of both tags, and [now keeps no data](bugs/script_error_outlasts_erasure.md). **Not tried:** a merge, a full disk, a doubt of the time on real nodes, two lost chains, and faults under TLS.

## The finer rules

[The manual](../docs/use/transfers.md) has the main ones. These hold too.

- A give is refused if its key or field has a deadline, since a rental would become permanent, or bought goods expire.
- A repeat must have the very same steps, in the same case. It may add or drop `NOWAIT`. A user's permissions for both halves are checked before the transfer starts.
- A transfer is finished even if its UUIDv7 expires meanwhile, but `OUTCOME` then says `IDEXPIRED`.
- The away half's wait of 15 s outlasts a failover. It gives way at once to an older transfer that waits for the goods that it has taken. It waits only half a second if younger ones go on waiting for those goods,
  or if over 4,096 transfers wait between its two chains. One that must set or check a deadline while the time is in doubt waits just as long, and is then `REFUSED` and refunded.
- In a drop, no claim gets `HELD` unless another transfer holds the player's coins for that whole wait. With the drop as home, a claim on an empty stock costs one commit, not three,
  but a player who cannot pay holds a unit for a moment, so near the end others must try again.
- A `REQUIRE` at home is checked only at the take. One on a key that its own transfer does not fill sees no pending goods, and `NE` sees only none or all of them.
  A claim with a limit reads all of its chain's pending transfers. `GE`, `GT`, a check that something exists, and a limit that is counted away read none.
- A script's error is cut to 512 bytes. Missing code spends no ID.
- Further payees' keys must have hash tags, and any other step there is `CROSSSLOT`. They add two commits to the wait. The transfer is `PENDING` until all have answered even if it was refused,
  and the home may have its goods sooner.
- Goods also go beside their key if that has gained the same member again. `picket_transfers_unclaimed_total` counts them. A key that was deleted meanwhile is simply made again.
- A stuck transfer holds up a split or merge. Erasing a tag waits for its pending transfers, since a refund would bring the player back.
