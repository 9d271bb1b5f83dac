# A head that takes large writes fills a slow link, and writes fail

**Mended,** but for [a flood of every chain](../stars.md#taking-turns-at-a-full-link). It lost nothing, and gave no wrong answer.

- **Found by** a tester of [the star](../stars.md#on-slow-links), which caused it. `e1856781` gave no error.
- **How it showed.** Each node could send 100 Mbit/s, and one chain took 1 MB values as fast as it could. Most of those writes ended `INDOUBT` or `UNAVAILABLE`, and so did two of another chain. At 200 Mbit/s none failed.
- **Cause.** The head sent its 4 MiB of entries (W7) four times, which takes longer than a request's patience. Its marks for other chains waited behind them.
  Its echoes waited in the same queue of the network card, so it found itself late and stepped aside (A1). The next head inherited the load, and did the same.
- **Mend.** Writes wait before they run while a link is full, marks pass a full link, and a node is not late for its own flood.
- **Tests.** `turns_test.go` in `chain` and in `peer`, and `TestEchoesBehindANodesOwnFloodDoNotMakeItLate`.
  `TestSeedsWithFullLinks` has the hold in the simulator. On real processes, `test/known/run --control star_head_fills_its_link` plays this bug, and holds. CI does not run it, since it needs `tc` and depends on timing.
