# `safe` after a failover that the master had not noticed

Scripts: `movein_safe_though_cut_off_replica_promoted`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on moving in and out.
- **How it showed.** Sentinel promoted a replica that was cut off, and 200 purchases were missing at `safe`. The same held for a replica's replica.
- **Cause.** A replica that the master still listed was not asked, and only the master's own were known.
- **Fix.** Every known replica is asked at each verdict, and tells of its own. One that cannot be reached counts only if it has just acknowledged. A cluster's replicas are asked too.
- **Test.** `TestAPromotedReplicaThatIsStillListedEndsTheSafety`, `TestAPromotedReplicaOfAReplicaEndsTheSafety`, `TestATakeoverThatNoMasterHearsOfEndsTheSafety` in `internal/tools/importer`.
- **Cost.** A connection to each replica each second, and up to 0.6 s of lag if one does not answer.
