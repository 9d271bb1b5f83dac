# Ordering feeds whose hand-overs are gone

[Resolving `OLDEST` once](feed-start.md) has replaced this design.

**The problem.** A reader was held only by the entry with which slots came to a chain, which names a number in the source's log.
Ageing takes that entry, and a wallet's changes then [came backwards](bugs/callers_item7_feed_oldest_out_of_order.md). A restore
takes the entry or the number, and a reader then [waited for good](bugs/design_feed_stalls_after_restore.md).

| Option | Verdict |
|---|---|
| Start at the source that the tenure names | It names only the last move, and says nothing of slots that went through a chain that is gone |
| Keep every hand-over in the tenure or the map | It grows without bound, and clusters that have already moved lack it |
| Order by the entries' times | They may step back |
| Pass a source once it is read to its end | Two chains that have traded slots wait for each other |
| Drop the older changes | They are within the retention |
| Look ahead for releases, and order them by epoch | Chosen. Only this one was built |

**Why it works.** A feed loses only its start. So while it has a key's older change, it has the later entry with which the slot
left. Epochs rise along a slot's way, and along each log. A chain's first page waits for every release before the epoch of its own
next hand-over. So the earliest hand-over never waits, and there is no cycle. Nothing new is stored, and cursors keep their form.
A held chain's cursor stays `OLDEST`, so a reader that restarts works the same holds out again. A chain that is gone gives its `END`
only after every release, since slots may have gone through it.

**`OLDEST` slides.** The first version read a held page again from that word, and so [skipped what had aged meanwhile](bugs/brook_down_chain_holds_all_feeds.md).
A page that has had to wait is now pinned to its position. One whose hold is clear at once is not, since a busy feed's start ages all the time.

**Only releases whose acquire is gone.** Waiting for every low epoch [made new readers fall off](bugs/tide_new_reader_falls_off_after_shrinking.md), since a recent move may have one.
Follow a slot from a chain that has an older change of it to the page's chain. The last acquire on that way is not ahead of the page. If an earlier one is ahead of its chain's reader,
so is that chain's next release. So some release on the way is in a feed while its acquire is not, and the page waits for that one. Its reader gets there only by way of an acquire,
which waits for its source, or of a first page, which waits like this one. Telling by slots cannot do this, since no chain knows which it once had. Epochs that rise across the cluster would, but only for moves to come.

**A wrong guess.** To spare a scan of the whole feed, the search stops at the freeze of the chain's last move. The first version
then said that nothing follows, though the release comes just after. The model test failed dozens of its seeds at once. The freeze
now stands for its release.

**Not in the model.** Entries age and chains are restored only before the reader starts, and each chain has one replica.
