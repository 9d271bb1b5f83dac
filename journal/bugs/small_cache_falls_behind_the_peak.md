# With a cache that only just holds the active players, the peak is slow

**Open.** No answer was wrong. [The runs](../quiet-figures.md) have the command.

- **Who can meet it.** Nodes whose `--cache` is near the 3.5 KB for each active player that the sizing gives.
- **How it shows.** One run had 32 MiB for 10,000 active players of 100,000. Its p99s were 0.7 s for reads and 1.6 s for writes. With 5,000 cold logins a second as well, requests failed.
- **Cause.** Unknown. The warm-up was only 4 s, and so small a cache may not stand for a real one.
- **What to do.** Leave the cache room to spare, and heed the note in `picket status`.
