# `safe` beside a replica that was never seen

Scripts: `movein_k14_safe_beside_unknown_replica`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on moving in and out.
- **How it showed.** A replica was promoted before the first run, or between runs with `CONFIG RESETSTAT`. Its sale was missing at `safe`.
- **Cause.** Copies from before the first run were ignored, and a wiped count passed for none.
- **Fix.** The master's count of copies and its backlog must be explained by known replicas. The count holds only while the seal does. A copy that has left neither trace still cannot be known.
- **Test.** `TestAReplicaThatWasNeverSeenEndsTheSafety` in `internal/tools/importer`.
- **Cost.** An idle master that once had another replica needs `--unused-replica earlier`. A reset on a master with replicas needs `unseen`.
