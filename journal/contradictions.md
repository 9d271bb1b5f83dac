# The 24 contradictions in the documents of 07516e4a

A tester read the documents against each other. The code was mended wherever the stronger statement could hold, and otherwise the words.

| | What disagreed | Outcome |
|--:|---|---|
| 1 | The shop's `Forget` left scores and offers | [Code](bugs/callers_item1_shop_forget_leaves_player.md) |
| 2 | The shop's feed reader panicked after a split | [Code](bugs/callers_item2_shop_gifts_panic_after_split.md) |
| 3 | The slow log kept an erased player's values | Code |
| 4 | Errors that mean "not applied" answered a paid order | [Code](bugs/tenants_item4_paid_order_gets_noperm.md). Two errors remain, and say `(this attempt only)` |
| 5 | A sale could end in part | [Code](restore-evidence.md) |
| 6 | Clean reads can stop for a whole outage of the managers | Words. Promise 4 names its conditions, and the other cases are further failures. A member that cannot rule out a takeover must refuse |
| 7 | The feed's default start gave a key's changes out of order | [Code](bugs/callers_item7_feed_oldest_out_of_order.md) |
| 8 | After a chain's restore, a UUIDv7 from a fast clock could run again | [Code](bugs/tools_fast_id_pays_twice.md), from format 10 |
| 9 | A final refusal could be applied after the upgrade | Code. It is now an error for that attempt only |
| 10 | Whole chains refused calls while the chain of slot 0 was down | **[Open](bugs/functions_need_first_chain.md)** |
| 11 | "Load alone causes no error" | Words. A starved node cannot be told from a failed one. [Growth](bugs/growth_at_half_the_highest_rate_fails_requests.md) has its own file |
| 12 | Writes need not resume within 10 s | [No fix](bugs/known_majority_frozen.md) |
| 13 | A short chain can take a write with no majority | No fix. A head learns of a cut only by silence, and a write that it has passed on may have reached the tail. It gets `INDOUBT`, and nothing is lost |
| 14 | Old disks can answer | [Narrowed](copied-folders.md). What is left is in the known issues |
| 15 | The default feed lasts minutes at the peak | Words: the sizing has a line for it, and an alert already fires below an hour. A larger default was not tried. Each repair copies the feed before it restores the fifth copy |
| 16 | One good copy is not always enough | [Narrowed](bugs/disk_good_copy_too_old.md). What is left is in the known issues |
| 17 | "Safe" calls repeat writes | Words. The column is about order. A server cannot tell a library's repeat from a new command |
| 18 | Wrong clocks do make deadlines early | [Narrowed](bugs/clocks_wrong_together.md), and the heading that denied it is gone |
| 19 | `SCAN` had three promises | [Code](bugs/callers_k19_scan_tour_short.md). The manual names the rare cases that are left |
| 20 | The recommended IDs named the player for good | Words. An ID that must stay spent cannot be erased, so the manual and the shop ask for a number |
| 21 | Import could make its source evict | Code. It asks only for what fits, and stops at an eviction |
| 22 | A write may rest on one disk | Words. That is promise 1, and `min-replicas` trades it for an operator's work |
| 23 | The waits disagreed | Words |
| 24 | Two comments of the client, the number of managers, and `picket help` | The comments are mended, and `picket help` works (`TestHelpIsAlsoAWord`). One manager is for trials, so deploy.md rightly leaves it out |
