# Format 10, and the commands of `07516e4a`

**The problem.** Some fixes store what `07516e4a` would misread, so they need a level. When format 9 came, [commands of format 8 were let in](bugs/rolling_old_backup_loses_players.md),
and stored backups that lacked players. That must not recur, but a nightly job that still has the old program should not stop needlessly.

**Options, all reasoned.**

| Option | For | Against |
|---|---|---|
| Raise `format.Backups` to 10 | One line | It judges only new connections, and an archive's outlasts the upgrade. Backups stop until someone notices |
| Give each backup of format 10 a new version | The old `export` is refused too | An archive's manifest is written before the upgrade, so its cuts would need a guard as well. Format 10 changes nothing that `export` reads |
| **Refuse each step of an old restore** | Backups, archives, `verify` and `purge` go on | Each later change at this level must be held against those commands |

An old backup or archive copies rows and entries as bytes, reads only the tenures, and records the cluster's level. Both releases then refuse it in a cluster below that level.
An old restore draws conclusions from rows: it would miss [a restored range's time](restore-evidence.md#a-horizon-for-each-range), and call a list of transfers complete (B9).
The Go client and `picket feed` speak only Redis's protocol, and know no level.

**Measured.** `TestACommandOfFormatNineCopiesAtTenButRestoresNothing` runs that release's commands at format 10.
`TestRollFromFormat9` rolls its cluster forward, back and forward under load, upgrades it, and sees its manager and node refused.
