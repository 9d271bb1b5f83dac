# All lost chains are restored in one command

**Decision.** `--chain` names every lost chain, and none opens before all are filled. No flag gets past a chain that is down, or lost and not named.
A blind spot refuses every unknown ID from its slots. The larger design, with each transfer's evidence in its slots, is **not built**: see [below](#evidence-in-the-slot-not-built).

## The problem

Testers on real processes showed two ways to lose or double goods, and each fix had narrowed one without ending it.

- [A sale ended as refused](bugs/relic_sale_refused_after_two_losses.md) though a payee had been paid. The buyer's and the seller's chains were restored by two commands,
  so only a courier could run the seller's half again, after the opening, when it could be refused.
- [A UUIDv7 from a fast clock paid twice](bugs/tools_fast_id_pays_twice.md) in a blind spot. Five fixes in a row had the away slot guess what its lost home would have called a repeat.

Both came from a mode that went on without a fact: `--partial` opened a chain ahead of another, and a blind spot trusted a client's clock.

## One command

| Option | Why, or why not |
|---|---|
| Keep the commands apart, and always list the seller's half | Tried earlier. It broke every such sale that could have been whole |
| Keep them apart, and let the later command run the earlier one's halves | The two need a stored protocol, beside the one by which they already waited for each other |
| Restore every lost chain without being told | A chain also shows as lost while its disks are unmounted. Giving those up needs the operator's word |
| **Name them all; read, seal, fill, run the halves, open** | Chosen |

The stages replace the notes of who waits for whom, the second survey, and the blind spots that ended by themselves. Two checks take their place.
Each chain must be restored to the very entry that the others have read of it, or the command reads again. And each must be sealed under this run's name, or its disks have come back and nothing opens.

A decided sale is now settled as done whatever happens. Its away half runs in the seller's sealed chain, whose inbox makes that happen once, and is listed if it is refused.

**A chain that is down** used to pass with `--partial`. By reading, that could tear a sale too: the silent chain may hold the one payee who knows the verdict.
Waiting mends that, so the restore waits. `--partial` remains only for what can never be read: a feed that has run out, or a lost chain that cannot be restored beside the others.

A first version of that refused a feed that had run out too, since both errors said "gave up". No test had let a feed run out before a lost chain's restore, and one now does.

**The exception** is the two ends of an unfinished move. The first one's word ends the move, and decides which slots the second is to have, so they stay in turn.
`roster` is the pure rule for who must be named. Its test tries every command for each of 32 sets of lost chains.

**Found on the way.** The seeded test of two losses showed one chain's list called incomplete, since it went back to the cut for slots that it had gained, and the other's called whole.
But the other had counted on halves in those slots. Separate commands could not know that. Now both lists say so.

**Cost.** The players of one lost chain wait for the disks of another, or for the decision to give them up. The command holds all its chains' recent changes in memory.

## No clock in a blind spot

The exemption let programs with UUIDv7s go on without the operator. But no ID proves when it was made.

| Option | Why, or why not |
|---|---|
| The away slot remembers IDs that are ahead | Built, in five rounds: 118 lines, and two hashes and two lookups for each delivery. It still missed a repeat that named another slot, and all that was delivered before the upgrade |
| Refuse every unknown ID between the two ranges | No clock matters, but a repeat with another payee still runs |
| **Refuse every unknown ID from the home's range** | Chosen. It also ends the reckoning of which away slots may have been missed |

**Cost.** After `--partial`, no new transfer starts in the restored slots until `picket chain trust-ids`. The blind spots that the last release has stored are read the same way,
so they refuse more than they did, and never less.

## Evidence in the slot (not built)

The design: each half of a transfer writes a row in its own slot, with the ID, all parts and the verdict. The rows move and are backed up like any others.
A restore asks each chain for the rows that name the lost slots, and one pure function lists those with no partner. Feeds, traces, blind spots and `--partial` would go, an estimated 1,200 lines.

It was worked through against the code, and these stood in the way. All of this is reasoned.

1. **The rows have no home.** They must last as long as a backup may serve `--chain`. The UUIDv7 space is the only one that forgets, and it does so at `request-retention`, a day by default.
   A weekly backup would then serve no `--chain` at all. Dating the keys ahead does not work: a move's copy ends at the newest key of that space, and would chase new receipts for ever.
   It takes a key space with a horizon of its own, in the store's engine too.
2. **A line needs its steps,** or the operator cannot compensate. Steps name players, so erasure and `purge` must strike them in both slots, and in each payee's.
3. **Blind spots have other users.** `--empty` and a backup with no cut lose IDs too, and the last release has stored some. So `trust-ids` stays until those modes go or read the evidence.
4. **A cluster at format 10 has no rows.** Either the present code stays beside the new, or such a cluster needs the last release's command, with the two bugs above.
   The same goes for a transfer that was pending at the upgrade.
5. **Earlier restores must leave rows as well,** a tag's included, or a second restore cannot say that a half has already been listed.
6. **Each transfer pays** two more rows, which has not been measured.

The order that follows: build the key space and write the rows, with their erasure, in one release. Have the restore compare them with today's list in the seeded tests.
Delete the logs' path in the release after, when no cluster and no usable backup lacks the rows.

## Tested by someone else

Sales with a ledger line in each half ran while three to five of eight chains lost their disks. Each line of the lists was then compared with the ledgers and the balances, and every request was repeated.
That was done about 70 times: at rest, amid splits and amid merges, and with the command killed before the first opening or just after it. No transfer paid twice, no balance left its ledger, and no whole list lacked a line.

- **False lines.** In 15 of the first 40 runs, up to 61 lines said that the other half stands, though it was undone too. Its slot had moved to another of the lost chains, which went back to the cut.
  The list was called incomplete, but to act on such a line makes or destroys goods. `compareLists` now has both chains list it as undone on both sides, and the 18 runs that followed had none.
  `TestNoListCountsOnAHalfThatAnotherLostChainUndoes` failed before.
- **The same, in a list that passed for whole.** A merge's left-out chain is restored by a later command, which had nothing to compare with. That showed in one of the next four such runs.
  The earlier restore now leaves in its feed the name of each half that it has undone. To judge by the transfer's time, or by the slots alone, would have been a guess. `TestALeftOutChainLearnsWhichHalvesAnEarlierRestoreHasUndone` failed before.
- **A killed run never printed the restored time** of the chains that it had opened, and the next run leaves those out. Each list now begins with it.
- **Held:** `--partial` after the feeds had run out, with this release's command on `e1856781`'s nodes and the reverse, and through a roll in either direction.
  Until the nodes are rolled, they still let a UUIDv7 through a blind spot.
- [Status did not show a blind spot](bugs/blind_spot_not_in_status.md), and now does.

## Left

- If both chains of an unfinished split are lost, the target's slots come back as of the last cut, and the command prints that time and [lists the later writes](bugs/wharf_source_first_drops_archived_writes.md). Its recent changes could be used,
  but each rule that asks whether a half stands would need a third kind of slot. That is more inference, for at most one `--every` of writes, so it waits for the evidence.
- If a move's other end is left out, and its disks come back, they may know a verdict that the restore did not. The list is called incomplete, and no repeat pays twice.

## Net lines

Without tests, and before the node's side moved to a package of its own:

| Package | Added | Deleted |
|---|--:|--:|
| `command` | 89 | 172 |
| `tools/backup` | 609 | 474 |
| `cmd/picket` | 72 | 64 |

That includes [the wait for moves](backups-amid-moves.md) and [the feed's start](bugs/thorn_started_over_feed_deletes_live_keys.md). So `backup` has grown by 135 lines, where the plan was to lose 1,200.
Its inference from logs is all still there.
