# Whose is a request ID?

**An ID belongs to a hash tag. A slot's first use of it is stored where it always was, and each later one in a field of that key.**

## The problem

Up to `f1a3a4a` an ID belonged to a slot, which about 2,400 of 40 million players share. A trial of that release, from its manual alone, found:

- One ID, `winter-gift`, granted to 100,000 players reached 16,224. The rest got `IDREUSED`. A test with a few players would have passed.
- `OUTCOME` said `DONE` for another player's transfer, and a player's first order got `IDERASED applied`.
- A handler that built its steps anew on a retry, at another price, got `IDREUSED`. The docs listed that as "not applied", which invites a new ID and a second charge.

Four things bound the answer. Every spent ID had to stay spent. The docs let a repeat have any routing key of the slot. The cluster had to roll back until `picket upgrade`. And purchases are the hot path.

## Which tag

| Owner | Why not (reasoned) |
|---|---|
| The routing key's | The same steps under another routing key would be applied twice |
| The first step's | Rebuilt steps may start with another key, and would be applied twice. `OUTCOME` of the routing key would say nil of a paid order |
| **Every one that the request names** | Chosen. Where it errs, it refuses loudly |

The steps' owners are asked before the routing key's, since that may have used the ID for something of its own.

A transfer is different. Its away tag must not own the ID, or a gift that a player gets would use up their own `gift-1`, and all the claims on a drop from its slot would collide.
But if both tags share a slot, the released docs made the same steps from the other side a repeat. So the away tag is looked at, and counts only if the digest is the same.

## Where to keep it

| Layout (the first two were only reasoned about) | Lookups for a new ID | Trouble |
|---|---|---|
| A new key with the tag in it, beside the old keys | 2, for good, since any chain may have old receipts | A row for each owner. The hash in a delivery's ID, the feed and the backups' checks all change |
| The same, with a migration | 1 | Old receipts of transfers do not say whose they are, so it cannot be done |
| **The old key for the first use, which lists its owners; a field for each later one** | 1 | A receipt's place depends on the state |

Most of the list was there already: a TXN's receipt had its tags' hashes, for erasing. An owner whose erasure must not strike the receipt out, such as a mere routing key, is listed with its hash inverted.
A transfer's owner follows its outcome, and an emptied receipt's follow its last byte. `f1a3a4a` reads all of those rightly, so they are written at every format, and only a later use waits for format 9.
Every head looks for later uses whatever format it has heard of, so one that is behind can only refuse a new request. Keys have not changed, so each still shows its slot.

The price is in the restore of a lost chain, which used to put other chains' receipts in place blindly, and could now have replaced another tag's. The head places them now (`SpendAgain`),
and at format 9 refuses the command of an earlier release at that step.

## Measured

On a busy machine, so trust the counts.

| | `f1a3a4a` | Now |
|---|---|---|
| A purchase's lookups, effects and allocations | 8, 5 and 1 | the same |
| Its parsing and running, in four alternate runs, µs | 2.87, 2.64, 2.72, 4.11 | 2.78, 2.70, 3.08, 6.05 |
| Its receipt | | the same bytes |
| A transfer's receipt, and its copy | | 9 bytes more; one more lookup to settle |
| One ID for 100,000 players | 16,224 got it | all, once, through a killed node |

The last pair of times came in a burst of other work. A later use takes a second lookup. All 2,441 players of one slot used one ID in 0.17 s, and one UUIDv7 in 0.15 s; both outlasted a restart of all nodes, and a backup and restore.
On real processes, folders that `f1a3a4a` wrote went to this release, back, forward again and through `picket upgrade`, with ten kinds of request added at each stage. Every repeat got its first reply at every stage, under either routing key.

## Replies

- `IDREUSED` has only `applied` and `refused`. A third word for a pending transfer would be taken for "not applied" by a handler that tests for the first, so that case gets `INDOUBT`, which every client retries.
- Before the upgrade, a slot's second use gets `IDREUSED refused` with its reason, even if the other tag's was applied. `applied` would tell the handler that this player had paid.

## What went wrong

- The simulator's reader of the feed took any ID that came twice for a repeat, and failed as soon as two tags shared one. It now allows as many as there are tags that use it. The feed gives no tag beside an ID; an ID was never unique in a chain.
- An emptied receipt keeps its owners, so 2,000 of them with 600 owners each would not fit one entry, and the tag could never have been erased. An erasure now stops after 1 MiB of them, and says that more is left.

## What is left

An earlier release's receipt of a transfer, of an erased TXN or of a TXN with no tag lists no owner. Nothing tells whether other steps under its ID come from the same tag, so it has to count for the whole slot, and `IDREUSED` says so.
Such a release also left a TXN's routing key out. If that had another tag than the steps, `OUTCOME` must be asked with theirs.

## Independent testing

**Broke,** both found by reading:

- A TXN that named several tags got the verdict of whichever came first. If one's use of the ID had been refused and another's applied, it could hear `IDREUSED refused`. Now any use that is not a refusal comes first.
- The Go client and the examples believed the first word of an `IDREUSED` that may speak of another tag. So the shop told a player who had paid nothing that the order was paid, if a slot-mate's transfer had used the ID under `f1a3a4a`.
  They now give a plain error. The slot's refusal at format 8 was also called final, though a repeat runs after the upgrade. It no longer ends an earlier attempt's doubt.
  To make it final, every ID from before the upgrade would have to stay spent for its whole slot, which is the fault that this change mends. `f1a3a4a`'s `IDREUSED` ends in the same way.

**Held,** on real processes, one run each:

| What | Result |
|---|---|
| Eight clients, five tags of one slot with shared IDs of both kinds, TXNs and transfers at two prices. The cluster was rolled forward, its nodes back and forward again, upgraded with a head cut off from the managers, and then lost a head three times | 49,000 replies, 7,282 orders applied, none twice. No `applied` without the hedge was false, and no applied order was called refused |
| Shared IDs with a TXN of two tags, an erasure and a purge, and then a chain lost three times, twice from one backup | Every repeat and `OUTCOME` gave the first reply or the documented error, and moved nothing |
| Sixteen UUIDv7s, each used by eight tags, as the horizon passed them, with three restarts of all nodes and a purge | Each went from its first reply to `IDEXPIRED` and stayed there, and none ran again |
| `restore --chain` of `f1a3a4a` at format 9 | Refused with the step to take, and the new command carried on |
| The deleted script of a restored player's lost chain; both parts of the audit; the tests of backups, commands and transfers with the race detector | Passed |

`TestRequestIDsOutlastARollBackAndAnUpgrade` now keeps the roll-back in CI.

**Left.** `IDERASED` has no such hedge for a receipt that an earlier release emptied, since that would change the reply to a repeat.
A transfer within one slot is a repeat from its other side too, but `OUTCOME` knows it only by its first home.
