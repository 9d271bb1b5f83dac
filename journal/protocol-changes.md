# Where the protocol departs from its first design

The first design was checked by a small model. These changes were made while turning it into code.
Each is **reasoned** here, and then checked by the simulator, which runs the shipped code.

**A key is dirty from when its mark is passed, not from when its entry arrives (W2, W3, R1).**
Nothing commits before every member has passed the durable mark for it. So a member that has not yet
done so knows, without asking, that the old value is still the committed one. A slow disk upstream
then costs reads nothing, and the tail needs no special case: there, passed and committed are the same.

**Reads see only committed state (R2).** CRAQ keeps several versions of a key, and has the tail name
one. Here the tail's answer is a commit point, and the asker simply commits up to it: it holds all
those entries, or the tail could not have committed them. No replica keeps old versions, which
matters when the "value" is a set of a million. Only the head has a view of uncommitted state, as an overlay.

**The tail tells everyone the commit point (W4).** Passing it back hop by hop takes as many messages
and four times as long. Every pair of members has a link anyway, for leases.

**A head is moved in one view (V2).** V2 keeps the order, so evening out heads would have meant removing
one, copying, and adding it back, with the chain short meanwhile. Letting it join anew at the end is
the same as those two views with nobody told of the first, which the model already allowed. It keeps
its waiting replies (R5): an entry that it sees commit, uncut, is the entry it logged. At first a cut entry
meant INDOUBT, and evening out heads under 800 writes/s gave one such error (measured). But once the marker
that displaced it has committed, the entry never can, so the write now goes to the new head unnoticed.

**Commits in provisional views can be undone (V6).** A provisional view can open without the manager's
hearing of it, and be replaced by one with an empty head. Its members then held a *committed* marker that
conflicted with the new one, and would never have cut it. So nothing is applied while a view is provisional.

**A learner pulls (C1).** The first design had the source stream entries beside the snapshot, which needs a
buffer on one side or the other. The source already has them in its log, so it only promises to keep them.
It holds no other state for a learner, and a learner can turn to another member without the manager.

**A learner checks that every member hears it (C1).** Otherwise a node that is cut off from just one
member is removed, copies from another, joins, stalls the chain, and is removed again, for ever.

**Silence is counted in unanswered asks, not in seconds (M2).** A process that wakes from a pause
would otherwise report all its mates as dead.

**C3 takes a log only from a report that knows the newest view.** "From a new incarnation" was not enough.
A delayed report from an incarnation *older* than the one in the view is also in no view, and has a shorter log.

**Requests wait only while the trouble is new.** Replies on a connection keep their order. If every
request to a broken chain waited its 1.3 s, one such chain would stall a client's other 399 all through a
manager outage. So the wait counts from when the chain got stuck, and after that a request fails at once.
At first each new view, and then the wait for the manager, started that count again. `moment` showed connections
stalled for 4 s on end (measured). Now one count covers them all, and a short chain asks for the majority even with no write waiting.

**W5 holds for the reply too.** The first design asked the manager before *logging* a write in a short view. One run of `moment` then found a write that was
sent just after the majority went, and answered 1.025 s later by a chain of four (measured). Its head had yet to notice a death of 0.2 s before, and had not been told the new view.
So it logged the write in its full view, and the short one committed it. The simulator did reach this, but checked only the logging:
with the reply checked too, 10 seeds of 20,000 failed. Three remedies were weighed.

- *Drop such entries when the view changes.* Unsafe: the old tail may have committed them and served them to readers.
- *Notice sooner.* A link now [dials again as soon as it breaks](lease.md). That narrows the window for a death, and does nothing for a cut.
- *Withhold the reply* until the manager confirms, and say INDOUBT if it does not. This closes it, and the head has usually asked already while it waited out L3.

The last two are built. The write still takes effect, which [promises.md](../docs/use/promises.md#limits) now says: what is kept is that nobody is told that it is safe.
