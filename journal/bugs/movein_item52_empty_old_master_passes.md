# An empty old master finished an import

Scripts: `movein_item52_empty_old_master_passes`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on moving in and out.
- **How it showed.** The second run imported 0 keys, with exit code 0 and 28,698 wallets missing.
- **Cause.** A changed source only made the run start over.
- **Fix.** The checkpoint keeps the source's lineage and count of keys until the import has finished. An unproved source with fewer keys is refused.
- **Test.** `TestAnEmptyRedisDoesNotFinishAnImport` in `internal/tools/importer`.
- **Cost.** A restarted Redis some of whose keys have run out needs `--same-source`.
