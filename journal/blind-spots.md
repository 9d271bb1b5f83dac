# A restore that cannot find every transfer

**Decision.** The restore stores what it does not know, as pairs of slot ranges, and the chain refuses there every transfer whose ID it cannot vouch for (B10).

## The problem

A lost chain's restore spends again the ID of each transfer that it finds in other chains. With `--partial` it went on where it could not look, and those IDs were free while their away halves stood.
A repeat then paid again, unless its ID was a UUIDv7, which the horizon refuses. The manual owned up to five ways:

1. A split came more than `request-retention` after the backup, so the traces (B9) had gone.
2. The backup was of format 8, which left no traces.
3. Two chains were lost, and one had given slots to a third.
4. The chain was opened while another was lost, and that one's disks came back.
5. A whole restore gave up a chain with `--empty`.

Reading found three more: a feed that has run out, a backup that is not of one instant, and one that needed no `--partial` at all. In that last, two chains are lost together, and one has split.
The check for case 3 knew chains that were lost and chains that had been restored. One that was sealed and waiting was neither, so the list passed for complete.
The check now asks only whether the log of the chain that gave the slots was read whole. That also covers a chain that was made and retired since the backup, and whose feed has gone.

## Options

Only the chosen one was built. The others lost on reasoning.

| Option | Why, or why not |
|---|---|
| The away slot keeps each ID for good, and refuses a second delivery | It needs no operator. But each such transfer costs a lasting row and a cold lookup more. It cannot help case 2, since the old release wrote no such row. And the home would have taken the goods again, so it needs a new kind of settlement |
| Traces that last for good | Cures only case 1. By then the feeds that show the traces have mostly run out too |
| Refuse the restore | The chain's players stay closed for ever, or the whole cluster goes back |
| Refuse unknown IDs for a while | Such IDs are promised for good, and a store's receipt can come back after months |
| Refuse every unknown ID in the chain | Safe, but it stops TXNs, and transfers to chains whose logs were read |
| **Refuse by pairs of ranges, until the operator says otherwise** | One rule for all eight ways, and for data that any release wrote |

**What cannot be had.** Once every record of an ID is gone, the cluster's state is the same whether that ID or another made the transfer. So a repeat and a new request must get the same answer, unless the ID shows its age.
Hence new transfers in a blind spot need a UUIDv7, until `picket chain trust-ids`. That is an operator's word, like `picket node lost`.

The refusal is stored under the ID. Otherwise a client that had been told `IDEXPIRED` could be paid by a later retry. It also lets an operator who has the IDs spend them all first.

**A wrong guess** was that only the operator need ever remove a spot. An existing test of case 4 then restored the other chain too, and its next transfer was refused for no reason.
Such a spot now names the restore that ends it.

## Cost

Reasoned, and not timed. The spots are fields of the horizon's key, which every request with an ID keeps in memory, and which a move already copies. A transfer with a UUIDv7 pays one comparison.
Any other pays one lookup in that key, and no row. A node of format 8 stores the fields and ignores them, so the guard holds only where the head is of this release.

## Left

Backups of formats 1 and 2 had no cuts, and do not say whether transfers were paused. Their whole restore makes no blind spot. `picket status` does not show blind spots.

## Independent testing

**Held,** on real processes: a finished sale with a fee and a further payee, then a split, then the loss of the home's, the seller's or the payee's chain, or `--tag` of the home and then the payee.
Each list was true, and a repeat paid nobody.

**Broke:** a sale that is under way [can end in part](bugs/backup_sale_ends_in_part.md), and one way was not listed. It now is.

**Not changed:** a blind spot cannot end after `request-retention`. That limits only UUIDv7s, and the IDs that a blind spot refuses are promised for good.

**Not tried:** random moves and losses, a backup that is not of one instant, a feed that has run out, a lost move target, `trust-ids` during a move, a rollback, and the race detector.

## Since

A blind spot is now one range of homes, and makes no exception for a UUIDv7. [The later entry](lost-chains-together.md#no-clock-in-a-blind-spot) says why.
