# A node that was once starved never returns

**What happened.** In the echo package's model, a node was starved for 3 s. Its threads then waited for a core for only 30 ms in each second, where 500 ms and more makes a node late. It still called itself starved when the run ended, 300 s later.

**Why.** Since idleness is no cure, a late node's wait is taken in proportion to its work, and that renewed the verdict without end. The managers' longest stay does not free a node that still says it is late.

**The mend.** That rule holds for five minutes from the node's last long wait. A node that waits long even when idle stays aside. One that is short of cores only under load is now tried again, with a term that doubles.
`TestASmallWaitForCoresKeepsNoIdleNodeLateForGood` fails without it.
