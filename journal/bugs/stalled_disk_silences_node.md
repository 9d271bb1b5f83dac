# A node whose disk stalls under heavy reads falls silent

**Open,** with no script. While [30 million players were read back](../where-time-goes.md#a-stalled-disk-makes-a-node-silent), 15 of 444 nodes were quarantined in 74 s as silent.
Each had a bare sync of 0.6 to 2.5 s, and no bare echo took over 56 ms. So something on the way to a promise waits for the disk (reasoned). The call was not found. No read failed for good.
