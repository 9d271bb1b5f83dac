# Amid an upgrade, an old head reordered a pipeline that a new node forwarded

Script: `redis_old_head_reorders_pipeline`. **Fixed.**

- **Found by** a tester of the upgrade from `24e875b`, and shown by a developer on real processes.
- **How it showed.** A whole pipeline of a TRANSFER and a SET got TRYAGAIN and OK from a new node.
- **Cause.** The node relies on the head to run nothing [behind a refused request](redis_outage_reorders_pipeline.md), and heads from before format 8 do not know that rule.
- **Fix.** A node says that it keeps order when a link greets it. Below format 8, one that does not say so gets a lane's requests one by one.
  A client that is connected to an old node is served by the old code until that node is upgraded.
- **Cost.** Until the head is upgraded, such writes each wait for a commit of their own. The greeting's answer has a new field, which earlier releases ignore.
- **Since then.** That fix is gone, since [no such head can be in a cluster](../old-formats.md).
- **Test.** None of its own. The simulator's mutants of P2 cover the order.
