# Damage is mended in place, beneath the protocol

**Decision.** A replica that meets a bad checksum stays in its chain, and fetches just the value, span of keys or log entry that is damaged. Any other replica may supply it,
member or not, and however damaged itself. The rules are [D1 to D5](../docs/design/protocol-recovery.md#damage), and [storage.md](../docs/design/storage.md#damage) has the mechanics.

## The problem

A node that met damage set all its data aside and came back empty, which the protocol allows of any one node. Five nodes do it at once if each has one bad bit,
and a single GET or `picket verify` was enough to set that off (measured, on `622ca45`). "Protocol-Aware Recovery for Consensus-Based Storage" (Alagappan and others, 2018) calls this
the *DeleteRebuild* approach, and shows the same loss. We took three things from it: keep the names of entries apart from the entries, tell a torn tail from damage by what follows it,
and discard an entry only once peers show that it cannot have committed. From TigerBeetle we took that repair runs beside the protocol, from any replica that has the data.

TigerBeetle's replicas have the same bytes, so one asks for a block by its address and checksum. Ours share only their logical state, since Pebble compacts as it likes. Most of the design follows from that.

## Options (reasoned; only the last was built)

| Option | Why not |
|---|---|
| Take the damaged replica out, and copy its chain afresh | One bit costs 5 GB and a change of view. With all five damaged, no source has a whole copy |
| The same, with a copy pieced together from several sources | The pieces are of different positions, so it needs the log between them anyway. After a blackout, no source is a proven member |
| Parity in each file | It mends bits with no peer, but not a lost page or file, and every write pays for it |
| Rewrite all of Pebble's tables after a restart | Simple, but a bad block would cost the whole node minutes |
| **Mend in place, with the asker's own log bringing a peer's keys up to date** | Chosen. `chain` only learns that a reading can fail, and the planner nothing. A learner needs no change: its source mends itself, and the copy starts over |

We first meant to accept a peer's value if its size and CRC matched the reference. But a saved game that ends in its own CRC-32C has the same checksum in every version, so that would serve another version.
`TestAValueIsNotMendedWithAnotherVersion` has the story. Values now go through the same rule as keys (D3).

## What failed (measured)

`TestRandomDamageOnEveryReplica` flips a bit in every 48 KiB of five stores' files, writes on, crashes them, and compares every answer with a model. It found three wrong answers before the code was merged.

1. **Pebble's excise drops keys next to a bad block.** To split a table it seeks to the cut, and does not check that seek for an error (`excise.go`, v2.1.7). 12 seeds of 16 failed.
   A cut now first reads every table that lies across its ends, and grows to take in the bad ones. `IngestSplit` and the excises of delete-only compactions use the same code, and are off. They had been safe only because any damage ended the process.
   We have not measured what that costs a learner; we expect one more compaction of its chain's tables.
2. **An excise is visible before the tables that are ingested with it.** A read in between saw no key at all. One seed of 30 failed, and not every time. A reader that opens in that moment now counts as damaged, and tries again.
3. **A note of the checkpoints that is merely behind** left the tables ahead of the position that they claimed. We had reasoned that this was harmless. The note now has an upper bound too, and recovery applies the log up to there.

Our first guess at the first was that `Iterator.Close` hid an error, which it does not.

## The scrub (reasoned)

The scheduled scrub is `picket verify` for one chain at a time, started by the chain's head. A digest reads every value, so one pass both finds bad checksums and compares the replicas.
We did not put it in the leading manager, which would then need the store's code and a replicated record of its progress. Turns by the time of day need no record.
At full size a turn is 25 minutes, of which a member reads for about 160 s. Its cost to clients has not been measured.

## What remains

- The simulator does not model damage. The store's random test and the `rot` drill stand in for it, and neither replays exactly.
- A table that cannot be opened costs every key within its bounds. A bad block once did the same, and [now costs only its own keys](bugs/known_holes_overlap.md).
- A key is fetched whole and from one peer, so a hole in a key of gigabytes takes that much memory.
- What only the node knows is kept twice: the manifest, the checkpoints and the holes. Damage to both copies still costs the node, and there is no tool that reads a folder that was set aside.
- After a compaction has met damage, Pebble leaves those bounds alone for five minutes, even once they have been cut out.
