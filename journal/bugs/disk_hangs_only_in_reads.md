# A disk that hung in reads, and still took writes, stopped its chains

No script. **Fixed.**

- **Found by** reading the code, and then shown on real processes, with one read of a blob file held back by fanotify.
- **How it showed.** The head's large TXN waited for a save, and no other write of that chain got through. The head kept its place, and status had no problem.
- **Cause.** Only writes were timed, and the probe's write came back at once.
- **Fix.** The node counts the reads of its files that are under way. One that has not returned is a stall like a write's, so after five seconds the disk hangs (M6).
- **Test.** `TestAReadThatHangsIsAStallThoughOthersReturn` in `internal/node`.
- **Cost.** Two atomic additions for each read of a file. One read that takes over 5 s, or 10 s in a large cluster, costs a node its places.
