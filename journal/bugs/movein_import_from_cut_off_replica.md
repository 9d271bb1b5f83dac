# A plain import believed a replica that was cut off

Scripts: `movein_import_from_cut_off_replica`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on moving in and out.
- **How it showed.** 500 wallets were missing and 500 stale, with exit code 0.
- **Cause.** A replica calls its link up for a minute after a cut.
- **Fix.** At the start and the end, the replica must reach the offset that its master gives.
- **Test.** `TestAReplicaThatIsCutOffIsNotImported` in `internal/tools/importer`.
- **Cost.** The import must be able to reach the master, as the same user.
