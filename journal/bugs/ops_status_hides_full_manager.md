# Status said to start managers that ran, on full disks

Script: `ops_status_hides_full_manager`. **Fixed.**

- **Found by** independent testing of `96b4ed3`.
- **How it showed.** The managers' disks filled up and a node died. Its chains stopped, and status named no disk.
- **Cause.** A manager that can store nothing looks to the others like one that is down, and none looked at its own disk.
- **Fix.** Each looks once a second, and says so in its own answer if less than 1 MiB is left. `picket status` puts that first, for the managers that it has asked.
- **Test.** `TestStatusNamesAManagerWhoseDiskIsFull` in `internal/manager`.
- **Cost.** A system call each second.
