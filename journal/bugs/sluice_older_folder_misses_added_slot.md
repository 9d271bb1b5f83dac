# With a folder of `07516e4a`, a follower deleted the keys of a slot that had moved by `ADDSLOTS`

Scripts: `sluice_older_folder_misses_added_slot`. **Fixed.** `07516e4a` has it too.

- **Found by** a new tester of [the check for migrated keys](weir_failover_amid_scale_out_deletes_keys.md).
- **How it showed.** Between the old follower's run and the new one's, a master takes a slot by `DELSLOTS`, `ADDSLOTS` and `BUMPEPOCH`, so Redis drops 100 wallets. The follower deletes the only copy.
- **Cause.** That folder has no slots or epochs, and every master of a new cluster has run `ADDSLOTS` once.
- **Fix.** Such a folder proves nothing of a cluster, so the keys or the user must. Its two exceptions in the rules for slots and bystanders are gone. Outside a cluster it still knows its process.
- **Test.** `TestAFolderWithNoSlotsProvesAClusterOnlyByItsKeys` in `internal/tools/importer`.
- **Cost.** A follower of a Redis Cluster that is upgraded while imported keys change needs `--same-source` once.
