# Moving in from Redis

**Decision.** `picket import` is a client of both sides. It scans each master, and writes each key with one TXN that requires the key to be missing. [docs/import.md](../docs/import.md) is its guide.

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
