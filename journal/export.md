# Exporting a backup

**Problem.** A backup is an exact cut, but only a cluster could read it. And a sum over its wallets is short by the transfers that were under way.

**Decision.** `picket export` prints the keys as they were at the cut, and then the transfers that were under way, as pending. [docs/run/import.md](../docs/run/import.md#exporting-a-backup) is its guide. The options are reasoned, and only the chosen ones were built.

## Transfers under way

| | |
|---|---|
| Deliver and settle them, with the nodes' own code | Chosen at first, since totals were then exact with no more ado. It was wrong: see below |
| Refund the undelivered, and pay out the delivered | the total is right, but a refund is an invented outcome too |
| Finish them, but leave out or mark their ledger lines | the wallets would still show a sale that the cluster refused |
| **Print them as lines of another kind** | Chosen. It had been rejected because every reader must know of them, or is short. The command says so, and an import refuses them |

The first design invented history. With twelve buyers of a small drop, each of five runs of ten backups had 17 to 31 ledger lines under IDs that the cluster never wrote.
Six lines in all were of sales whose buyers got `REFUSED`: where two transfers want the same last unit, a cluster may choose the other one.
Now nothing is run. A transfer's goods are those that its settlement would add at home, which follows from its steps and its recorded outcome. The table that held back their keys is gone.

## Time, and erased players

Deadlines are judged at the cut, so an export gives the same lines on any day. A player who was erased after the cut stays in, since the total would otherwise be of no instant. The command names them, as a restore does.

## Memory

An archive is a snapshot and then changes, so a chain must be put together somewhere. Merging the changes into the streamed snapshot would need less disk, but format 1's rows are in another order,
and expiry needs lookups. So one chain at a time goes into a temporary Pebble table, with only the keys that match.

## Measured

One run on three shared cores: a million keys in one chain took 18 s and 113 MB, for 563 MB of lines. Importing those took 38 s and 190 MB. Neither was tuned.
Of 16 ways to save a small file, 11 were read rightly, and four that are not JSON lines were refused with the line's number. An empty file failed on a missing checkpoint, which is mended.

## Independent testing

Twenty backups of 11,000 sales with further payees, a third of them refused, were taken amid kills and a roll from `e1856781`. Each export's totals were exact with its
`PENDING` lines. None had a ledger line that the cluster lacked, or a stage that the buyer's reply belied. All twenty had such lines, so none could be imported as it was.

The test below was of the first design, and checked only the totals.

32 connections sent 62,601 gifts and swaps among 24 players, of which a quarter were refused. Three nodes were killed or paused in turn, and once killed together.
Nine backups each caught 23 to 61 transfers under way. Every export had exactly the 24,000 coins, with and without `--match`, and every whole one had the 48 items.
At the end each node's wallets and items were what the clients' outcomes add up to, and 1,000 repeats got their first replies.
