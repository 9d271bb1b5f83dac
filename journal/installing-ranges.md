# What a move or a restore carries

**Decision.** A range's own rows are filtered by slot. Every row that names no slot is a fact that stays true or a bound that only rises, so it is copied whole and merged. One installer does that for moves and for restores into other chains.
Nothing here was timed. The costs are reasoned.

## Erasures: no renumbering

Erasures are numbered for each chain, so [the design](moving-slots.md) meant to renumber receipts on the way. That was a wrong guess. A receipt is compared only with tombstones of its own slot.
So it is enough that the count never falls for any slot, and the target takes the maximum of the counts and of each tombstone. The price is that tombstones, which have no slot, are copied to both halves of a split.

## Inboxes

| Option | Why not, or why |
|---|---|
| By home chain and away slot, as designed | Up to 16,384 floors and label counters for each home chain, each a cold read. Stored inboxes do not name their slots, so they could not be migrated |
| By pair of chains, copied at a move | A floor that was true for one chain's slots would pass pending transfers to the slots that it gains |
| **By home chain and district** (T8) | Districts never change, so a floor means the same in every chain. Stored inboxes already are of this kind |

Two things followed. A floor is the lowest over all chains of a district, while each keeps its own window. And labels count for each destination, or two chains of a district would each get every other label, and store a run for each transfer.
An outcome that a merge leaves below the higher floor is never deleted.

## Closed ranges

The design missed that a head's duties write too. Expiry at the target would delete a key whose deadline the source has just put off, and the recount would "mend" a hash that is half copied.
So the state lists the ranges that it holds but must leave alone, each with its own count of keys.

## Backups

The map lags behind a move, so a cut's layout comes from the chains' own entries, as the command stores them. A cut between Release and Acquire, or one that lacks a new chain, shows as a hole and is taken again.
An archive follows a new chain from its first entry, and so has each player's history with no gap. A restore into other chains reads each old chain once for each new one that overlaps it; dealing one pass out to many heads would be faster from few chains to many.

## Sealing one player

Staging a large player's rows in the state would still need many entries, and room, to put them in place. So the seal was narrowed instead. The gate refuses reads of that tag, for one atomic load on every read.
A write is run behind a reader that notes what it touches, so that no kind of request needs a check of its own. The entries are the same as before, so it needs no new format.
Reads of the whole chain still wait, and so does every cut. Transfers to the sealed player at first kept their places in the courier's window. In a test, 70 of them held up another player's transfer until it gave up after two minutes.
They now wait outside the window, up to 4,096 between two chains, and take turns to be tried. To refuse and refund them, as when goods stay held, would need no limit, but a further payee's part cannot be refused.

## Not done

Entries still record no events, and restores still match patterns in them. A lost chain and a single player keep their own ways of adding rows, and no file of `backup` has gone.

## Tests

`TestChainsThatTradeSlotsAnswerAsOneChainDoes` and `TestADeliveryFindsItsOutcomeWhereverItsSlotHasGone` in `internal/command` move slots at random. `regroup_test.go` and `moves_test.go` in `internal/tools/backup` use real processes.
No test in CI covers a partial backup that is taken amid a move, a chain that is lost amid one, or an outcome that a backup with no cut has lost.

## Independent testing

All that broke was in `restore --chain` from a backup older than a move. Chains split by themselves, so anyone with daily backups and no archive could meet it.

| What broke | Found by | Mend |
|---|---|---|
| A chain that had got slots since could not be restored, short of taking the whole cluster back | Reading | It gathers its rows from the chains that had them (B8) |
| Slots had left the chain and come back. A transfer that the other chain took meanwhile was not listed, and its ID was free again | Reading, then a failing test | Deliveries are matched by their home's slot, whatever their origin |
| The chain had given slots away. A transfer between its two halves was in no other log, so one half stood, the ID could be free, and the list passed for complete | Reading | The list is called incomplete, which takes `--partial` |
| A source was lost with its split's new chain, and was told to wait for that one's restore, which cannot be run | Wiping a node amid a split | The error and the manual say to give `--partial` |

The third was later cured by traces (B9): two rows for each transfer within one chain, which a split carries away with the slots. They last for `request-retention`, so an older backup still takes `--partial`.
The copy of each outcome that the away slot has anyway would not do: it has only a hash of the ID, and the home's receipt does not say where the other half is.
Sending the source's feed along would reach as far, but would log erased players' changes anew. Traces that last for good would cost each such transfer space for good. A trace has no steps, so an erasure need not find it.
A gathered chain leaves out the recent changes: its parts would be of different instants, and one part's floor would hide deliveries that another lacks.

What held, on real processes, in scripts that are not in CI:

- An archive begun by `f1a3a4a` went on through a rolling upgrade, and 3, 7 and then 1 chains, with a node killed twice. It was paused through the splits, so it took new snapshots.
  Four of its cuts were restored into 5, 2, 4 and 3 chains. Each time, all 10,504 transfers were sent again, with both kinds of ID, and every wallet was exact. No erased player came back unlisted, and deadlines stayed.
- The source or the target of a merge was wiped amid the copy, and both chains of a split. So was every node after a merge and after a split. `--chain` brought every key back, and the moves ended.
- A partial backup amid a merge whose target was down went into three chains.
- A player of 10 MB was restored while their slots were being copied.

**Speed.** 400,000 keys of 100 bytes (51 MB) went into three nodes, all on three busy cores. `f1a3a4a` took 2.1, 4.1 and 4.1 s. This build took 2.8, 3.1 and 3.4 s, and 3.9, 3.1 and 4.0 s from 8 chains into 5.
That is no gain beyond the noise. The nodes used about 5 CPU seconds, or 4 microseconds for each key and replica. Nothing was changed for speed.

### Traces, with several losses

Traces ended the need for `--partial` after a split. That flag had also stood for every later restore from the same backup, and those now called their lists complete when they were not.

| What broke | Found by | Mend |
|---|---|---|
| A chain split twice, and was lost and restored. Then a child was lost. Its restore passed over the parent's traces and list, which name the parent, and a repeat paid twice | Reading, then a failing test | It takes both, by slot |
| Two chains were lost in turn, and the first had split. A transfer between the two was in no log and left no trace, but its half stood in the new chain | The story below, in 3 runs of 6 | The restore asks for `--partial`. To trace every transfer would cure it, at two more rows for each |
| A transfer that two restores had listed had its ID freed by a third, since its home had moved | The same story, in 1 run of 20 | A line has both slots, and says which half was undone |
| `picket settings --chains` was refused straight after a restore, before the nodes had reported its end | A test on crowded cores | The manager waits up to 2 s for that news |

The story ran on twelve real nodes: one backup, then splits, merges and lost chains at random, with 80 transfers between steps, each with two keys of its own.
After each restore that needed no `--partial`, every transfer with one half newly undone had to be listed, and no repeat could move anything.
With the mends it held in 16 runs with 56 such restores. Twelve more asked for `--partial`. Beside a running archive, it held in 3 runs and none of 14 restores asked for it. Two more faults were [mended later](bugs/backup_list_names_one_half_of_two.md), and so were [the repeats that `--partial` let through](blind-spots.md).

Wiping a merge's source, its target, or both amid the copy also held: `--chain` brought every key back, and the merge ended by itself.
Reading S7, S9 and the mover found nothing. Old disks amid a move were left to the simulator.
