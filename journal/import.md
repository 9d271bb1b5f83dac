# Moving in from Redis

**Decision.** `picket import` is a client of both sides. It scans each master, and writes each key with one TXN that requires the key to be missing. [docs/run/import.md](../docs/run/import.md) is its guide.

## Options (reasoned; only the last was built)

| | For | Against |
|---|---|---|
| Pose as a replica, with PSYNC | one instant for each master, and later writes follow | hosted Redis forbids it; it forks the master; it must parse each release's RDB, and replay commands that Picket lacks |
| Build a backup, and restore that | fast | needs an empty cluster, and knows the store's layout |
| **SCAN, and ordinary reads** | works on any Redis, with a user who can only read; a cursor is a checkpoint | writers must stop first |

## What needed care

- **A second run must not undo a purchase.** So a key that Picket has is left alone, unless `--replace` is given.
- **Then a half-copied collection would pass for a whole one.** A key that takes several TXNs is noted in the checkpoint, after it is known to be the import's own and before its first part. The next run adds what it lacks, unless [a client has changed it](bugs/known_import_resume_deletes.md). A test kills the command at that point.
- **A cursor belongs to one process.** The checkpoint holds each master's run ID and slots, and they are compared again at the end.
- **Ctrl-C finishes its page,** or the next run would list up to a thousand of its own keys as present.

## Measured

500,000 strings of 100 bytes took 95 s, or 5,300 a second, with both stores on a machine whose load average was over 100. That says little about its speed on a quiet one.

## Resuming and replacing

These details lie behind [what a stopped import does](#details-for-operators).

- A plain import makes a checkpoint every thousand keys or so. After a crash, the keys that it lists as already in Picket
  are at most about a thousand more than `--parallel`, for each master.
- It reads everything again if a Redis master has restarted or failed over, or slots have moved, even if that was taken
  back. It also does if `--replace` is added or dropped, if another cluster answers at `--addr`, or, with `--replace`,
  if Redis has been written to since. Another Picket does not say whether it has, so it is always read again.
- A collection of over about a thousand members takes several TXNs. With `--replace`, it is written over Picket's, and
  the members that Redis lacks go last. A key of another type is replaced at one instant, or not at all. A stream of over
  2 MiB or 7,000 entries is deleted first.
- With `--follow`, `--replace` overwrites a client's key when the import compares every key, or when the key changes in
  Redis. It still deletes no key that it never imported.
- Another Picket is read through `--from` alone, with `PICKET SCAN`, so its failovers hide no key. The address may be a
  load balancer, if the nodes keep a feed.
- At most 256 of the keys under way are over 32 KiB. Each key is written by a TXN, whose request ID takes room until
  `request-retention` has passed.
- The import needs no `CONFIG`, `PSYNC`, `MONITOR` or keyspace notifications, which is why managed services allow it.

The tests run against Redis 7.0, alone and as a cluster. That has no deadlines for fields, so those are tested with
another Picket as the source.

## Details for operators

[The manual](../docs/run/import.md) has the steps. These are the rarer cases.

- A Redis node's certificate may name its address, its announced name, or the host in `--from`. The import needs memory for the largest key.
- A Redis that may evict is refused, since the import's own replies count toward its `maxmemory`.
- With `--replace`, a stream of over 2 MiB or 7,000 entries is deleted first, and a collection of that size is left out if Picket's key has another type.
- A stream's entries keep their IDs, but the IDs of deleted entries at its end may be used again.
- Redis before 7.0 tells only a key's time left, so a deadline may come out late by the time between two commands.
- A follower first sends each master up to a thousand `SCAN`s that fail, whose count shows it if the statistics are reset. `SWAPDB` and an eviction end its run too.
  It refuses the `--dir` of another Picket cluster or `--rewrite`, and, outside a cluster, a replica.
- A follower learns of clients' writes from Picket's feed. If that is off or too short, it compares every key again, and also lists a key that ran out in Picket and was renewed in Redis.
- Where it cannot read `min-replicas-to-write`, the setting must have been 0 at some time in the run, since an everyday setting also refuses writes once a replica is lost.
- A `--same-source` ID is good for one run, and only until the source changes again.
- A key is saved once in each run. A client's change that a run has heard of is followed with no copy. If a crash has cut a saved file's last line short,
  leave out that key's lines: the run had not changed it yet.
- An export's lines may be in any order, with any line ends, and in UTF-8, or UTF-16 with a byte order mark. They are first sorted under `--dir`.
- In an export, a key's lines lie together, and each further payee's part of a transfer has its own `PENDING` lines, under the same ID.
  A backup that lacks chains, a cut or a transfer's outcome needs `--partial`. The files in `TMPDIR` are encrypted with a key that is only in memory.

A plain import goes on from its last checkpoint, and completes half-filled collections
without undoing clients' writes. If the source has been written to or saved since, or is a Picket, it reads everything
again. It lists keys that it meets again as already in Picket.

The import rides out Picket's failovers. A plain import fails if the source changes, as a follower does, since it may
have missed keys. The next run then [reads everything again](#resuming-and-replacing), and asks for
`--same-source` if the source has fewer keys than before. It refuses a cluster whose slots are moving or disputed, and a
replica unless it can ask the master and finds the two level.
