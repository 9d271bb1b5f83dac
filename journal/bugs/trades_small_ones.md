# Three small faults of refusals and repeats

**Fixed.** They were found by reading, and have no script. None loses anything.

| Who can meet it | How it shows | What to do |
|---|---|---|
| A user whose patterns allow reading a key, but who may not run the command of a `REQUIRE` on it | `OUTCOME` and the feed show that user the value which another's refusal found | Withhold keys by patterns, and not by commands |
| A buyer whose last sale has a further payee on a chain that is down | A wallet that is short gets `UNAVAILABLE` or `HELD` in place of `REFUSED` | Try again once that chain is back |
| A program that repeats a TXN of many `FCALL`s inside a MULTI, after their library has grown | The repeat gets the error for a request that is too large, and not its first reply | Ask `OUTCOME`, or repeat the TXN by itself |

The first has since been [shown on real processes](tenants_k25_refusal_shows_value.md), and the third is [fixed](tenants_item4_paid_order_too_large.md).

**The second.** A payee's share stayed in the escrow until its own part was settled, though after the verdict `DONE` nothing can
refund it. From format 10 the first part's settlement takes the shares out, and marks each part's row so that its own settlement
does not do so again. The release of format 9 would subtract twice, so before `picket upgrade` nothing changes. A restore into a
new cluster counts such a share again until it is paid. It costs two more rows in that entry for each payee.
`TestAPayeesShareIsNotHeldOnceTheSaleIsDone` in `internal/command` shows it.
