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

## The archive

- It prints a line for each cut, and follows managers that are replaced. If its first backup fails, the next start carries that on.
- Each second's recent changes are one file in `recent/`, which is deleted once a cut has them. So each change is read and stored twice.
- Two archives never write the same file, unless the folder's file system has no hard links.
- A restore says `FURTHER` if `count/` or some recent changes are missing. It also does so for a `--to` after the last
  cut that is left, and for an archive that has lost all of `cuts/`. The exception is an archive that began on a plain
  backup, or under an earlier release, and has lost every file since. It passes for that backup.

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
- In the run that the manual's table gives, the restored chain lacked its last 0.4 s. The other 42 lost chains took 56 s, six at a time.

## The scrub

A chain whose head is down when its turn begins waits for the next round. With no majority, the node that found the
difference keeps checking even after a restart, until the replicas agree or the odd ones have been replaced.
Each member writes its copy to `aside/` only once.
