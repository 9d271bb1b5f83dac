# Managers that restarted before `picket init` made every node list every key

Scripts: `cairn_new_cluster_repeats_keys`. **Fixed.**

- **Found by** a new tester of [the fix for wiped stand-ins](tide_tour_misses_wiped_stand_in.md), which caused it.
- **How it showed.** `KEYS *` on five masters gave 5,000 names for 1,000 keys.
- **Cause.** The manager's folder had those nodes, and they were still empty, so each passed for one that had lost its folder.
- **Fix.** The folder's nodes count only once the cluster has been initialized.
- **Test.** `TestARestartBeforeInitTellsNoNodeThatItHasLostItsFolder` in `manager`, which fails without the fix. The tester's script was run again.
- **Cost.** None.
