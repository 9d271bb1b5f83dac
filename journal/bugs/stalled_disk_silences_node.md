# A node whose disk stalls under heavy reads falls silent

**Fixed.** It lost nothing, and gave no wrong answer.

- **Found** while [30 million players were read back](../where-time-goes.md#a-stalled-disk-makes-a-node-silent): 15 of 444 nodes were quarantined in 74 s as silent.
  Each had a bare sync of 0.6 to 2.5 s, and no bare echo took over 56 ms.
- **Cause.** The read that tries a save in the page cache also started to fetch it, which waits once the disk's queue is full. It was made behind Go's scheduler, so it could stop the whole process.
  With a frozen disk, `e1856781` answered a read from memory after 2.9 s. That the same call silenced those 15 nodes is reasoned.
- **Fix.** The node [asks first whether the pages are there](../never-lengthen-a-stall.md#a-read-that-was-meant-not-to-wait). That read now takes 6 ms at most. The test is `TestTryReadLeavesTheDiskAlone`.
