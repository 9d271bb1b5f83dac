# A sweep beside a purge removed the file of a receipt

Scripts: `disk_purge_sweep_loses_receipt`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on disk.
- **How it showed.** With no fault, the repeat of a TXN got TRYAGAIN for good on all five replicas.
- **Cause.** A walk takes the list of request IDs that refer to blob files, and builds it anew. A purge walked without the sweeps' lock, so a sweep meanwhile found the list empty.
- **Fix.** The purge holds that lock while it counts.
- **Test.** `TestASweepAmidAPurgeKeepsTheValuesOfRequestIDs` in `internal/store`.
- **Cost.** Sweeps wait for a purge's count.
