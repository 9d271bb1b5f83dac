# A blocking read crashed a node that had just started

**Mended** before any release had it. No answer was wrong.

- **How it showed.** In [a recorded run](../independent-record-of-ac0b7be9.md), three nodes were killed and started again. Two panicked before they had joined, and stayed down.
- **Cause.** `XREAD BLOCK` asks for its chain's view, and a node has none until a manager has answered. A stock client waits for that only so long, and Picket's own client not at all.
  In `e1856781` the check for format 9 refused such a read, since the format was not known yet either. 4809bf9c removed that check, and nothing said that another rested on it.
- **Mend.** The read gets `UNAVAILABLE`, as any other does there. `TestANodeWithNoMap` panics without that. About forty other requests to a real node with no manager crashed nothing.
