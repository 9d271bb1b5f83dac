# Where a new reader of the feed starts

**The problem.** Each chain's feed ages by itself, so `OLDEST` was a different moment in each. After a split whose target had lost its
start, a reader got a wallet's values up to 5,000, then from about 5,106, and no error. Of 1,082 new readers across 157 random
splits and merges, 483 had such a gap. [The holds by epoch](feed-order.md) kept those changes in order, and said nothing of gaps.
They took five fixes, and still [reordered](bugs/petrel_returning_member_reorders_feed.md) changes when `OLDEST` stepped back.

| Option | Verdict |
|---|---|
| `FELLOFF` whenever an arrival has gone | Keeps every new reader out for the source's whole retention |
| Leave out only the moved slots' changes | Loses the least, but each page and each saved cursor would have to carry the filter |
| Resolve the word once, to plain cursors | Reasoned: a cursor at the very start lasts 2 s at most, and a reader of hundreds of chains needs longer |
| Resolve it once, to cursors with a stated slack | Chosen. Only this one was built |

**The rule.** Wherever slots leave a chain, and their arrival is behind the target's cursor, the source starts after the departure.
That may pass an arrival of its own, so it is repeated until nothing moves. Then every arrival that matters is ahead of the reader,
and "wait for entry N of chain C" orders the rest. `NEWEST` goes by the same rule, and so no longer waits for a pause between moves.

**Why two rounds are enough.** All cursors are looked up first, and all feeds are searched afterwards. A release commits before
its acquire, so the search sees the departure for any arrival that a cursor is past. Epochs are left only to tell an arrival that
is past from one that has yet to be logged.

**The slack.** `2-9-5c1d07aa+120` may start up to 120 entries later. It ends before the first arrival that the reader needs, or else
at the chain's end as of the look-up. So a chain that has given nothing yet may age with no error and no gap, also across a restart.

**A restored source** has new numbers, so entry N may never come. One chain gives slots to another only once, so the wait also ends
when the source's feed has no such departure ahead. That is asked only while its reader stands still.

**Found on the way.** A fix since the last release had made the fifth part of `NEXTMOVE` an array, which the released client cannot
parse. The reply has four parts again, and `DETAILS` asks for more.

**Runs,** once each. The scripts of the gap, with and without a resume, and of the four open bugs in this area held.
`TestFollowAgainstAModel` plays 400 pasts, changes the cluster between answers, and demands each key's very next write.

**Costs.**

- A source's entries before such a departure are skipped, for all of its slots.
- A new reader waits for every chain. Before, [one that was down](bugs/brook_down_chain_holds_all_feeds.md) held up only its relatives. Saved cursors wait for none.
- It reads each feed up to its last hand-over twice.
- A node of the last release does not say where slots went, so during a rolling upgrade any chain may be the target, and more is skipped.
  To count all of its departures as lost was tried first: of a wallet's 80 changes, all kept, a reader got the last 20.
- The order of the client and the search is still not in the simulator. The model test runs the shipped client against the shipped pages.

**Net lines,** without tests: about 400 added, and 425 deleted.

**A second tester** ran 47 new readers amid splits, merges, kills, a 16 MiB feed, and a roll from `e1856781`, and resumed them from their saved cursors.
In 626,000 changes there was no gap or repeat. Three got `FELLOFF`, all with the small feed. The model now also bounds what a reader may skip.
