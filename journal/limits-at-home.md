# A limit at a transfer's home

**The problem.** `REQUIRE LT 1 HGET {p}:inventory hat` limits a TXN to one hat. At a transfer's home it did not: the take checks it, and the hat comes two commits later.
Six claims on one connection all passed, and the player had six hats (measured, with no fault). One bullet of the manual warned of it, while every example had the player as home.

| Option | For | Against |
|---|---|---|
| Refuse a home `REQUIRE` on a key that the transfer fills | Five lines, and certain | It breaks released programs whose check was sound, such as a lower bound. The parser also reads stored parcels |
| Check again as the transfer settles | No wait | The away half has run by then, and cannot be undone |
| A row that marks the key while a guarded transfer is pending | Constant time | A new row needs a format, and care in restores, moves and refunds. It misses a pending gift with no `REQUIRE`, and would put a drop's claims in single file |
| Wait for every pending transfer from the tag, as an erasure does | Nothing new | A drop that is its claims' home would starve |
| **Try the home steps again with all that the outbox may add** | No stored state, so it holds at format 10. It waits only if the answer could change | It reads the outbox |

All but the last were only reasoned. The outbox already records the fact. A take that both checks and fills a key looks there for transfers that may add to that key, by goods, a refund or a ledger line.
If its steps pass now but not with those, it is put off as an erasure is: the node waits and tries again, and the ID stays unused. Of the six claims, one is now `DONE` and five are `REFUSED`.

**What it costs.** Other transfers pay one loop over their own steps. A guarded one reads the chain's outbox, and parses the parcels that name its key. The outbox is short unless a chain is down.

**What it leaves.** A TXN, and a transfer's away half, do not look at the outbox. So a limit holds only if every way of getting the item goes through one home, or through TXNs alone.
Only the two ends are tried, none and all of the pending goods, so `NE` can still be passed on the way.
