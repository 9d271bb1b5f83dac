# Backups and restores: the rare cases

[The manual](../docs/run/backup.md) has the rules and the steps, and [backup.md](backup.md) has the design. This file has
the detail that an operator seldom needs. In each case that needs action, the command says what to do.

## Taking a backup

- If `--managers` names proxies and just one manager is up, list that one alone. The command cannot otherwise tell it
  from another cluster's manager (rule I3).
- If a source dies, that chain's copy starts again from another member.
- A backup claims its location with the file `backup-under-way`. The manifest has a checksum of its own, and so has each
  cut of an archive. Each cut records which chain had which slots (B6).
- A backup that is run again keeps each chain's snapshot from which the feed still goes on. It copies the other chains,
  and any that has had an erasure, a split or a merge since.
- A backup that is stopped aborts its own open S3 uploads, and one that carries on aborts those of a killed one.
- Of two backups that start in one location, one fails before it writes anything. The manifest, with each file's size and SHA-256, is written last.
  Data is compressed with zstd, and only its owner may read a folder's files.
- If the pause at a cut would outlast `--hold`, the command tries another cut. Reads go on meanwhile.
- Once S3 has answered at all, `backup` and `restore` resume broken downloads and retry each request for ten minutes, and a running archive
  for ever. A silent connection is dropped after five minutes in `backup`, one in `restore`, and 30 s in `archive`.

## The archive

- It prints a line for each cut, and follows managers that are replaced. If its first backup fails, the next start carries that on.
- Each second's recent changes are one file in `recent/`, which is deleted once a cut has them. So each change is read and stored twice.
- Two archives never write the same file, unless the folder's file system has no hard links.
- A restore says `FURTHER` if `count/` or some recent changes are missing. It also does so for a `--to` after the last
  cut that is left, and for an archive that has lost all of `cuts/`. The exception is an archive that began on a plain
  backup, or under an earlier release, and has lost every file since. It passes for that backup.
- It also exits if no manager answers as it starts, if its first backup fails, if a second `picket archive` has added a cut,
  or if another backup has taken the place of its own.

## Backups of earlier releases

Earlier releases gave their manifests and cuts no checksum, so a changed digit in those can pass. They did not count the
recent changes. A backup from before cuts existed is reported as `NOT OF ONE INSTANT`.
`test/testdata` keeps a backup of each format, and a test restores it.

## A whole restore

- The stages are checking the cluster, checking the backup, sealing and restoring. Rows go through each head's log like any write.
- A sealed chain answers `UNAVAILABLE the chain is being restored from a backup`. It remembers how far it got, stays
  sealed across restarts, and is left alone once it is complete.
- A split or merge that is asked for as the restore begins either waits for it, or makes it stop with nothing changed.
- If a client writes before the cluster is sealed, the restore is refused, and opens the chains that it had sealed.
- The horizon of request IDs (W6) resumes from the backup's, and catches up at twice the clock's speed.
- Into another number of chains, each of the backup's chains is read once for each new chain that gets some of its slots.
- It is refused if the cluster has a key or request ID, has ever had a function or transfer, or has a split or merge under way.
  It carries on through failovers, and a finished one cannot be repeated.
- With `--to`, it exits with 3 if later files are damaged or may be missing, since its list of erased players may then be short.

## One player

- The command reads only the player's chain's files, and the later changes of the chains that the player has traded with.
  It prints its list before the change, and once more if the list has changed meanwhile.
- Keys of up to 8 MiB are replaced by one log entry. Larger ones are first handed to the chain's first three members,
  which hold them in memory. The head then finishes whatever becomes of the command, and if it fails, the next member does.
  The player stays closed only if all three fail, or if the keys take over 256 MiB and the command is interrupted.
  Once begun, such a restore may use half of a disk's reserve.
- The other player's chain is told of each listed transfer, so that a later restore of this player's chain does not list
  it as new. The command of `f1a3a4a` does not tell it.
- Halves that a restore from before the cut undid are shown for the last such run in the archive, unless `--to` is given
  and there has been no run since. If that run's cut is not in this backup, the command says so in place of the list.
- Saving the replaced keys reads the player's whole chain once. An interrupted run's file may lack the last moment's writes, which the next run lists.
- The command waits while a transfer from the player is pending.
- While a player of over 8 MiB is closed, the chain's `SCAN`, `DBSIZE`, feed and backups wait, and status shows it as `restoring`.
  Transfers to the player wait too, and hold up no others until 4,096 from one chain are waiting.
- If the player's own transfer was pending at the cut, only its payout or its refund is undone, and the list says which.
- Earlier transfers are listed apart if another restore of this player undid their halves. Those halves are back if
  that restore came after the cut, and are undone otherwise.

## A lost chain

- The list of transfers comes from the other chains' recent changes, and then from their feeds. A chain that was restored
  earlier is read from its restore on. The list is incomplete if a partial backup lacks a chain, or a feed has run out.
- If some of `recent/` has gone when an interrupted restore is run again, the command empties the chain and starts over.
- A run whose chain opens while it is still reading fails, and lists nothing.
- The players of `--erase` are erased before the chain opens, so no client sees them. Transfers within the chain are
  finished first. A transfer from such a player that no other chain has had is ended and listed, with nothing paid.
  If another run opens the chain first, the command fails, and names the players to erase with `TAGERASE`.
- The command settles the transfers that were pending at the restored time, however much later it runs. A refusal's
  reason may be forgotten by then. The outcome itself is lost only if all three of these hold: the archive lacks it; the other
  chain's feed and `request-retention` have run out; and the transfer began before format 8, or is among writes that either
  chain has lost before. Ending such a transfer takes `--partial` if that feed has run out, and a repeat of it gets `IDEXPIRED`.
- If the file that has a transfer's outcome is damaged, `--partial` lists the transfer, and leaves it to be
  delivered later. If the other chain has forgotten it by then, it stays pending.
- In the run that the table below gives, the restored chain lacked its last 0.4 s. The other 42 lost chains took 56 s, six at a time.
- No chain opens before all the named ones have their data.
- The restored chain's feed begins with the rows of its own slots. If a split made the chain, and the archive has a later move of it,
  start a reader at `NEWEST` and scan: `OLDEST` gets `BADCURSOR` until the restore ages out.
- The libraries come from the running node that read them last, or else from the archive.
- Chains remember for a year how each transfer ended.
- A transfer with further payees ends as any payee was told. Its away half runs before its chain opens, or is listed if the restored keys do not allow it.
  If the transfer began after the restored time, the parts that no other chain
  has are listed as `UNPAID`: a repeat says `DONE`, and the home still has their goods. Make each under a new ID, unless its line has a doubt.
- A transfer between two chains that were lost in turn is listed again by each later restore of either.
  Check your earlier compensation, which may now be undone or wrong.
- To switch to another backup midway, add `--start-over`, and discard the earlier list.
- `--chain` takes no `--to`. To stop before a damaged cut, copy the archive, and delete that cut, the later ones,
  `count/` and `recent/` from the copy.
- While a node has an [older copy](../docs/run/runbook.md#start-a-chain-from-an-older-copy) of the chain, the command refuses.
  If one turns up later, the chain [has two histories](../docs/run/runbook.md#choose-between-two-histories).
- Blind spots follow their slots through splits, merges and backups. `OUTCOME` may give nil for an unlisted transfer.

## Splits and merges

Backups and archives go on while chains [split and merge](../docs/run/growing.md), and every kind of restore works from any cut.
But **a backup or a new archive begins only once the moves that are under way have ended,** since their second copies may have
erased players. It waits while they make progress, and fails once they have made none for half a minute.
`--partial` with `--spare-rows` gets past that only if one chain of the move cannot be read, so that the others can be rescued.
The backup may then hold players whose erasure had reached only that chain.

`--chain` has these limits:

- Slots that the lost chain has gained since the cut come back as of the cut, without recent changes, and that is the time printed.
  The writes that the archive has of them are listed, and its erasures are made again.
  Its other slots keep theirs, and transfers between the two are listed. That needs `--partial` if another chain is lost too.
  A line may then say that both halves are undone. Compensate for neither.
- If it has given slots away since, transfers between those slots and the ones it kept are listed by ID alone.
  That needs a backup of format 9 or later, taken within `request-retention` less a minute before the split. Otherwise the restore
  needs [`--partial`](../docs/run/backup.md#when-the-list-is-incomplete). So run an archive, or back up more often than that.
- If another chain has ever been lost too, and gave slots to a third after its files end, the restore needs `--partial`.
  A running archive nearly always prevents that. For losses that come in turn, so does a new backup after each restore.
- If a chain has had slots since the archive's end, and has then been merged away and lost its feed, the restore needs `--partial`.
- If both chains of an unfinished move are lost, they are restored in turn, with `--partial`: the source first, unless that is refused.
  A split's target has nothing to restore, and its slots come back with the source, as of the last cut.

A large move can overflow a feed, and the archive then takes a new snapshot of that chain. From an earlier cut, the list
of erased players may then be incomplete, and `--tag` may need `--partial`. The command says so.

## How long it takes

Each row is one run, with five nodes, 400 chains and everything else on **two cores** and a shared disk, so take it as
the slow end. All but the last ran under 10,000 operations a second. [backup.md](backup.md#measured) has a run on more cores.

| | Data | Time |
|---|---|---|
| Backup to a folder | 218 MB | 7.8 s |
| Backup to versitygw, encrypted | 243 MB | 7.7 s |
| Storing recent changes | 0.45 MB a second | 0.04 of a core in the command, and 0.13 in all nodes |
| `--check` of one player | 7 keys | 0.2 s |
| Restore of a large player | 30 MB | 4.3 s |
| Restore of one of 43 lost chains | under 1 MB, and all recent changes | 12 s |
| Restore of everything | 305 MB | 23 s |

Nothing has been timed with 2 TB, which takes at least three hours each way at the default `--rate`.
Recent changes pile up while a chain is lost, so `--chain` takes longer the later it runs.

## The scrub

A chain whose head is down when its turn begins waits for the next round. With no majority, the node that found the
difference keeps checking even after a restart, until the replicas agree or the odd ones have been replaced.
Each member writes its copy to `aside/` only once.

The scrub reads at most 32 MiB a second on each member, and `picket verify` takes one core for each chain in progress. While a chain has no majority,
a member that is away is still replaced, perhaps from a wrong copy, which is why the members save theirs.
