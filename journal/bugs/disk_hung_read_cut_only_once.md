# A request that was repeated on a hung disk waited without end

Script: `disk_hung_read_cut_only_once`. **Fixed.**

- **Found by** independent testing of `74c8987`.
- **How it showed.** A member's disk hung in reads, and it could not be removed. A client was cut off after 30 s, sent its request again, and then heard nothing more.
- **Cause.** The node closed its connections only as the stall passed 30 s, and the first read kept it above that.
- **Fix.** It closes them again after each further 30 s.
- **Test.** `TestConnectionsAreCutAgainWhileTheDiskStillHangs` in `internal/node`.
- **Cost.** Clients of such a node that need no disk are cut off every 30 s too.
