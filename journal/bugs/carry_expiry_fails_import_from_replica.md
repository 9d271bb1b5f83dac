# An expiry failed a plain import from a replica

Scripts: `carry_expiry_fails_import_from_replica`. **Fixed.**

- **Found by** a new tester of the fix that made the import [ask for evidence](../following-redis.md#evidence-in-place-of-silence).
- **How it showed.** With no writer, each run ended with `the source was written to`.
- **Cause.** Writes were counted on the replica, which gets each expiry as a `DEL`.
- **Fix.** They are counted on its master, before the replica is awaited.
- **Test.** `TestAnImportFromAReplicaFailsForAWriteAndNotForAnExpiry` in `internal/tools/importer`.
- **Cost.** A writable replica's own count is still added, since clients may write to it. An expiry there still fails the import.
