# Dead machines delayed every mend

Script: `disk_dead_nodes_delay_mends`. **Fixed**, but for one wait.

- **Found by** independent testing of `52b86e2`, which caused it.
- **How it showed.** One value had no good copy, and six machines were silent. A value of another chain, which a member could supply, stayed unreadable on that node for 3 s.
- **Cause.** All other nodes were asked one by one, and no chain's next attempt starts before every chain's last has ended.
- **Fix.** Once the holders do not suffice, the other nodes are called side by side, 64 at a time, and only those that answer are asked. The same value was then mended in 0.3 s.
  A mend may still wait for one such call: 0.5 s if a machine is silent, and 3 s if it accepts and then hangs.
- **Test.** `TestSilentNodesAreWaitedForSideBySide` in `internal/store`.
- **Cost.** One more, empty question to each other node, in an attempt that needs them.
