# A head that takes large writes fills a slow link, and writes fail

Scripts: `star_head_fills_its_link`. **Open.** It loses nothing, and gives no wrong answer.

- **Found by** a tester of [the star](../stars.md#on-slow-links), which caused it. `e1856781` gave no error.
- **How it showed.** Each node could send 100 Mbit/s, and one chain took 1 MB values as fast as it could. Most of those writes ended `INDOUBT` or `UNAVAILABLE`, and so did two of another chain. At 200 Mbit/s none failed.
- **Cause.** The head sends its 4 MiB of entries (W7) four times, which takes longer than a request's patience. Its marks for other chains wait behind them.
  Its echoes wait in the same queue of the network card, so it finds itself late and steps aside (A1). The next head inherits the load, and does the same.
- **What would mend it.** A window that follows the link's speed, or a line for a chain whose head is short of bandwidth. A node also should not count as late for a queue that it has filled itself.
- **Test.** `test/known/star_head_fills_its_link.py`, which is expected to fail.
