# A killed node of `f1a3a4a` that started on this release served an erased player's expired changes again

**Fixed.** It was one of four ways in which an erased player could outlast the stated times.

- **Found by** a tester of [the feed's ages](../feed-age.md), and left then, since nothing in a replayed entry says which release logged it.
- **How it showed.** On `f1a3a4a` a player was written and erased, and the retention passed. The node was killed, and started on this release. Its feed had the player's value again. With SIGTERM it did not.
- **Cause.** The replay gave each entry a new stamp.
- **Fix.** The folder says what the entry does not: it has no running time on record. The replayed entries then expire by their dates, which count back from the newest date or the node's clock, whichever is earlier.
  A first version took the newest date from the replay alone, and the script still failed: the last write was in the log, but not yet marked as applied.
- **What is left.** As after a clean stop, the time since the node's last entry does not count, so that one wrong clock ends no entry early. Such entries are gone one retention after the upgrade.
- **Test.** `TestF5AnUpgradeAfterACrashRevivesNoEntry` in `internal/store/feed`.
- **Cost.** The first start reads the entries that expire, and two more blocks of each chain.

## The other three ways

Each still stands, and docs/run/erasing.md states it beside the time that it bounds. None has a fix that keeps the other promises.

- **The feed ages only while nodes run.** No disk can tell an outage from a clock that is ahead, and the second must not empty the feed. [The design](../feed-age.md) has the proofs.
- **Without a purge, files have no bound.** A purge rewrites every file of every node. To run one unasked would be a new feature, with that load.
- **A restore to an earlier cut, or of a lost chain, brings a player back.** The restore lists every erasure that the archive has. One that was only on the lost disks is known to nobody but the operator, who has `--erase` for it.
