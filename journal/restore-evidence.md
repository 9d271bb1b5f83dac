# What a lost chain's restore goes by

**The problem.** Independent testing of `07516e4a` found that a restore tore sales, dropped archived writes after a merge, and listed
transfers twice. In each, it needed a fact that was only in the lost log, or in a log that had not moved with its slot.

## Options

These were reasoned, and only the last was built.

| Option | For | Against |
|---|---|---|
| A row in its slot for each half of every transfer, with all parts' steps. The list is the rows with no partner | No serials are compared, and about 1,000 lines go | A few hundred bytes for each half, for as long as a backup is to be usable. Erasure must strike the steps. It needs a new format, and every older backup would then need `--partial`, or the old code would stay as well |
| Refuse each doubtful case without `--partial` | Little code | A sale is common, so every restore would be partial |
| **Record just the missing facts, where `07516e4a` ignores them** | It works in a mixed cluster and after a roll-back. Plain transfers cost no more | Serials are still compared |

The facts are: a sale's request in each of its deliveries' entries; its parts' slots in each trace, in 16 bytes that were zero;
and a row in both slots for each inner transfer that a tag's restore has listed.

## A verdict that only a payee has

Always listing the away half would be simplest, but nearly every such half can run again, and the operator would compensate for nothing.
Running it and listing a failure afterwards would hide the line from `--check`, and from a second run. So the command rehearses it first.

The first rehearsal ran each half once, before any settlement, and so failed one that had waited for a refund. Settling first could fail others, whose `REQUIRE` a payout changes.
So it tries all, settles what is decided, and tries the rest again. It was also wrong to end a half whose own chain was lost too: nothing then ran it. That one now stays pending.

## A horizon for each range

A restore raised the chain's horizon to the present, and [a merge spread that](bugs/recover_merge_expires_fresh_ids.md) to slots that were never lost.

- **Keep the horizon, and exempt the other slots.** Unsafe beside `07516e4a`, whose moves drop every receipt below the horizon and leave the exemption standing. A repeat would pay twice.
  For instance: this release merges healthy slots in and exempts them; under an old head they split off and come back without their receipts. The horizon stands still for a day after a restore, so comparing it shows nothing.
- **Also void the exemption when the chain's tenure changes.** That ends this case. But the exemption is made as a move ends, and must then know that no old head installed any of the copy.
  Nor could it be carried into a restore to fewer chains, which is half of the bug.
- **Answer from any receipt that is still there.** Safe, but an ID that was never applied is still refused, and `purge` could no longer take the horizon to say which replies are gone.
- **Leave the horizon, and store a time for each restored range.** Sound, but `07516e4a` would not refuse those IDs, so it needs a format level.

The last was built, once there was a format 10:

1. The request that opens a restored chain names the slots that it may have served (`reachOf`), also in `openOthers`.
2. From the new level, the head then leaves the horizon alone, and adds the range and the time to a list in a field `'l'` of the horizon's key.
3. `expired` also refuses a UUIDv7 that is older than an item whose range has its slot. That is one more lookup for each such request, in a key that is in memory.
4. `mergeShared` joins two chains' lists, and drops the items that the horizon has passed. `HorizonIn` counts the latest item, so B9 stays as cautious as it is.

Step 2 as drafted had a flaw. The horizon rises at twice the speed of time at most, so after a restore from a week-old backup it would lag for a week,
and keep replies that `purge` waits for. The restore therefore still raises it, to `request-retention` before the present.
And `TestCostDoesNotGrowWithTheCollection` refused step 3's ninth lookup for a purchase, so the list follows the horizon in its own row, and each raise prunes it.

## The model test

`TestMoneyAddsUpAfterRandomMovesAndALoss` makes random gifts and sales, splits and merges, takes a backup or an archive, and loses one chain.
It compensates just the listed lines and repeats every request. Each wallet must then be as if nothing had been lost, and the chain's feed must rebuild its wallets,
unless a split made the chain and the feed refuses with `BADCURSOR`. `-first-seed` and `-seeds` try more seeds.
Its payments come one at a time, so none is pending at a cut. Nor does it lose two chains, or restore a tag.

Its first form put pairs of replicas on six nodes. Retired chains took up nodes too, so 4 of 40 seeds never got a chain that could be lost alone. Each chain now has a node of its own.

## What cannot be mended

A restore still undoes only its side of a later transfer. The other player may have spent the goods, and the restored one may lack them, so neither undoing
nor redoing the other half is always possible. It is listed. And nothing can check `trust-ids`, since the IDs that it vouches for are the ones that were lost.
