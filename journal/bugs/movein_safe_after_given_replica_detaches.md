# A follower left its master for the replica that had led there

Scripts: `movein_safe_after_given_replica_detaches`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on moving in and out.
- **How it showed.** The replica in `--from` detached. Every wallet was deleted or stale, with exit code 0.
- **Cause.** The master was found afresh each time, and nobody asked the former one.
- **Fix.** A former master is accounted for like a replica, and the new one must be proved the same source.
- **Test.** `TestAGivenReplicaThatDetachesIsNotFollowed` in `internal/tools/importer`.
- **Cost.** A former master that is dead needs `--unused-replica`.
