# Erasing a player: keys side by side, and two kinds of receipt

**Decision.** Half of a key's 32-bit place comes from its hash tag, so a tag's keys are one range. Receipts that are kept for good are listed under their tags,
and an erasure empties them. Those of UUIDv7 IDs are struck out by a tombstone, and go with the horizon. `picket purge` takes the garbage off the disks.

All of the comparisons here are reasoned, except where a test is named.

## Finding the keys

| Option | Verdict |
|---|---|
| Scan the slot | No change of layout, but 18,000 keys for each player, and it grows with the cluster |
| An index from tag to keys | A further row for each new key, 300 million in all |
| The tag in the key's place | **Chosen.** One more short hash for each key in a request, and no more bytes |

A slot has about 2,400 players in 65,536 ranges, so 4% of them share a range with another, whose keys are skipped. A tag with a million keys has 16 in each
place, which `SCAN` never splits. Backups of format 1 have the old places, and a restore works them out anew from the names.

An export must not show half a purchase. Listing keys already wrote the chain back and read the tables, so the reading now keeps those tables for all that it reads next.

## Finding the replies

A receipt lies under its request ID, which says nothing of the tag. It may hold a whole value, from `GETDEL` or `SET ... GET`.

| Option | Verdict |
|---|---|
| List every receipt under its tags | A sixth row for each purchase, on five replicas. And the rows of UUIDv7s could not be forgotten as one range |
| Scan the chain's receipts | Five million a day, for each erasure |
| Encrypt each with a key of its tag, and delete the key | One mechanism, and at once. But a lookup and a cipher for each TXN, and a key that stays for good for every tag that ever had one |
| Only strike them out | The data of an ID that is kept for good would stay on disk for good |
| List those kept for good, and strike out the rest | **Chosen.** A purchase under a UUIDv7 pays 11 bytes, and one more field of a record that it reads anyway. Any other ID pays a row |

A struck-out reply stays on disk for up to a day, which the feed's copy of it does too. A backup would keep it much longer, so `picket backup` empties those as they pass.

A tombstone holds the erasure's number in its chain, and each receipt the count before it. Times would tie or step back, and positions start again after a restore.

`IDERASED` says whether the request was applied. A client that is still in doubt needs that bit, and it tells nothing of the player.

## Off the disks

My first plan was only to document when garbage goes. The honest answer was "perhaps never": a quiet log is not recycled, a quarter of the blob files may stay garbage, and
Pebble compacts only under new writes. Doing it unasked would rewrite nearly all data after each day's erasures, so it is the operator's command.

`TestPurgeLeavesNothingThatWasDeleted` searches every file for the erased bytes. Two places were easy to miss:

- A recycled log segment has old entries beyond its end, and so may the spare one. A purge deletes those files.
- Pebble's manual compaction does not rewrite the last level. A table that was flushed while a snapshot was open takes a value there together with its tombstone.
  The test fails without the step that makes Pebble rewrite each of those tables.

## What a purge waits for

It takes `--parallel` (2) nodes at a time, and waits for backups and copies that are under way. It fails on a node that has not joined a chain 15 s after
its copy arrived. A replica that missed a purge comes back by a full copy. `TAGERASE` itself works on a nearly full disk, and waits half a second for a pending transfer.
