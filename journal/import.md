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

These details lie behind [If it stops](../docs/run/import.md#if-it-stops).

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
