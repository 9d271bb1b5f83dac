# Load alone got FCALLs refused

**Fixed** by `7606579a`, to judge by the cause and by three runs.

- **Found by** a tester of `f56a865f`. It is older than that commit.
- **How it showed.** 9,000 clients each pipelined two forwarded FCALL_ROs of a library of 60 KB, with no fault. In 3 runs of 5, up to a
  third got `UNAVAILABLE the functions cannot be read from the chain of slot 0`, which was on that very node.
- **Cause.** By reading: `conn.bind` counted its patience from the batch's arrival, though the call had waited behind its connection's
  own work. While all connections waited, nobody renewed the libraries' lease.
- **Fix, cost and test.** Those of [the same fault with a late reader](quill_late_fcall_refused_on_healthy_cluster.md). The script has held in
  3 runs of 3 since. It had failed in only 1 of 3 before, so that alone is weak evidence.
