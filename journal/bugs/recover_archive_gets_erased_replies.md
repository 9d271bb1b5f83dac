# A split puts an erased player's TXN replies into an archive that began after the erasure

Scripts: `recover_archive_gets_erased_replies`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `recover`.
- **How it showed.** Promise (docs/run/backup.md): a backup holds "nothing that was erased before it began". docs/run/erasing.md: TAGERASE
  removes "the stored replies of every TXN", and the data has gone from archives "when you delete those that began before the
  erasure". Rule X3. Steps: a TXN with a UUIDv7 replies with the player's address. The player is erased. A new archive is started,
  and has nothing of the player. The chain is then split. No fault. Expected: the archive still has nothing of the player. What
  comes: its changes have the whole reply. --control: no split.
- **Cause.** `Portion.Rows` (internal/command/portion.go) copies struck-out UUIDv7 receipts whole. Only snapshots go
  through the `Redactor`, and `storeChanges` does not.
- **Fix.** Rows that leave a chain, for a backup or for another chain, pass through one function, `withoutErased`.
  Redacting in the archive instead would have left the reply on the new chain's disks. A source that runs `07516e4a` still copies it.
- **Test.** `TestAMoveCopiesNoErasedReplyAndKeepsItsID` in `internal/command`.
- **Cost.** A move looks up a tombstone for each UUIDv7 receipt that is older than the chain's last erasure. Not timed.
