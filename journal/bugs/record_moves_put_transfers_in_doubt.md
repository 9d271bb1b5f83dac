# While a cluster grows, some transfers get INDOUBT with no fault

**Open.** No answer is wrong, and a repeat with the same ID gets the outcome. It has no script in the project.

- **Found by** the [recorded check](../independent-check.md) of `fbfe39b9`. Chains doubled or halved every two seconds, and two nodes were added. 23 of about 2,150 `TRANSFER`s got `INDOUBT`. With no moves and no new nodes, none did.
- **Six had settled within 0.4 s of their take,** and their callers were still held for the whole second. By reading `internal/transfer/caller.go`: only a settlement on its own node wakes a caller,
  and it then repeats its request there. Neither works once the head has gone to another node, or the slot to another chain.
- **The other 17** were swaps that block each other on purpose, and so spend half of that second waiting anyway. They took 0.9 to 1.5 s.
- **Why it is open.** The easy fix, to turn the request away so that it is routed again, is wrong: its next try could end in `UNAVAILABLE` or `MOVED`, which say that it had no effect ([as once before](record_transfer_tryagain.md)).
  The caller has to fetch the outcome from the new head itself.
