# With no majority, status showed views that the nodes had left

Scripts: `ops_status_stale_views`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on ops.
- **How it showed.** The surviving manager had missed the leader's last views, and showed the old members for the whole outage.
- **Cause.** It showed only its own state.
- **Fix.** While none leads, it fetches newer views from the nodes that report them, and shows those.
- **Test.** `TestFollowerBehindTheNodesRaisesNoAlarm` in `internal/manager`.
- **Cost.** Such a status takes up to 0.35 s longer. Its counts of each node's replicas are still the manager's own.
