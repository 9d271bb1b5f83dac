# One pure package decides what a damaged log may give up

**Decision.** [`internal/protocol/lineage`](../internal/protocol/lineage) says whether a copy may be cut, dropped or overwritten, or must wait. A running replica, the store's mender and the
simulator all call it. A damaged log answers for its entries up to a **floor**, which the members' logs bound. The rule is [D4](../docs/design/protocol-recovery.md#damage).

## The problem

The mender decided what had committed in `doWithout`, between network calls, where no simulator reached. It asked one question, of the highest entry that nobody had:
is it of the newest view, are all other logs whole, and does a member lack it? If so it cut the log back to what it could still read.

**It waited when it need not** (measured, on real processes). Two members that had lost the same write in flight waited for each other. So did one member, if a view had been
issued as the power went. Three or four sound disks had every acknowledged write. The runbook's way out then halted the chain, since any damaged log that ended in a gap counted as another history.

**It cut when it must not.** We suspected that two bad records might make it cut a committed entry below the highest lost one. One was enough. Measured, on the stores of `f1a3a4a`:

| The log, of which 1.1 to 1.3 are known to have committed | The other member | It ended at |
|---|---|---|
| 1.1 to 1.4, and a lost marker 2.5 | a follower from C3, at 1.1 | **nothing**; 1.2 to 1.4 went to `aside/` |
| the same, with 1.3 lost too | the same | **nothing**; 1.3 went without a trace |

A lost record of another view may have replaced the entries before it, so the log shows none of those. `doWithout` took "what can still be read" for "what comes before the lost entry", and never compared it with what had committed.
C3 would then have restarted the chain from the follower (reasoned; the simulator's mutant "judge every lost entry" shows that loss). It takes a second power cut just after a restart, and one bad frame.

## The design

Ask of the log, not of an entry: *how high can anything in it have committed?* Positions rank by view and then number, and a log that ranks at least as high as a committed entry has it.

- A member of the newest view has synced all that committed since it joined. So the end of its log is a bound, whichever view the lost entry is of, and whether or not that log is damaged itself.
- If its log does not reach the view that it joined in, that view never opened. It then bounds nothing earlier: a follower may be far behind. The restart's gap does, since it names the log that was chosen.
- A bound below what anyone knows to have committed comes from an old disk, and is passed over.

The log may go on as *any* log that can be pieced together, from its own records and its peers', and ends at the floor or above. That is what judges every lost entry: each one on the way back to the checkpoint has to be found.
We first meant to walk down from the tip, and give up entries one by one. That fails at the second step, since a lost entry takes the position of the one before it along.

Failing that, it gives way to a whole log that covers the floor, and that C3 would ask for. The old code took any holder's, though C3 never asks a learner.

## Options

| Option | Verdict |
|---|---|
| Ask for one whole log in place of all (a patch of one line) | Mends the first trigger (measured, in an earlier trial). Not the second, the halt or the cut |
| Have the manager judge, from the damaged logs' reports | It knows the members of every view, and who is lost. But mending must work with no majority (D2), and the entries would still have to be found |
| Go on waiting for every holder to answer | Guards against old disks beside a damaged and silent true one. But the map does not say who is declared lost, so a dead node meant waiting for ever. C3 still waits for a silent member |
| Drop a copy whenever it is cut below its floor, so that it is no witness | Needs no file. But its tables may have the only good copy of a key |
| **Note where a cut log ended,** in `data/reach/` | Chosen. Without it a log that gave way passes for proof that those entries never committed. That matters only while the whole log is away |
| Set aside only what can be read | Quiet, but if the other disks are old, an acknowledged write goes in silence. Lost entries are now listed too. **The price:** status reports a problem after damage to a write in flight |

No message needs format 9. `Supply` and the node's report have new fields, which `f1a3a4a` passes over. Its whole logs count as bounds, and its damaged ones do not.
Under its managers, a damaged log that ends in a gap still halts the chain, but only until the node has cut it.

## How it is checked

**A model** of three nodes, three views and four entries has 8,879 states. From each, with 27 ways for the disks to know what has committed, it spoils records and mends logs in every order, with any one peer silent.
No verdict may cut a committed entry unless an answering whole log has it, and none may wait if an answering member's log shows enough. With three bad records that takes about seven minutes of one core.

**The simulator** runs the same package amid views, learners and late answers. In 2,000 runs of its story, 1,579 fetched an entry, 622 gave up writes in flight, 205 gave way to a whole log, and 233 mended a log that ended in a gap.

Each found a fault in the first draft, both in what is set aside:

- The model: a lost write passed for a marker, since the record before it was one that another lost record had replaced.
- The simulator, in 8 of 950 runs: lost entries were listed by number above the floor, but a floor of an earlier view can have a higher number.

Chance caught the old cut in 2 of 1,500 runs, so that case is staged. Two rules have no mutant, since the simulator hardly reaches them: that only a member is a bound, and the note of where a cut log ended. The model catches both.

## What is left

- A log waits if a lost entry may have committed and has no good copy. It also waits if the only members that could bound it joined after that entry, or the views were rebuilt since.
  Below format 9, all members of a restart count as having joined then.
- A damaged log in a gap halts its chain if it cannot tell a marker from a write, as when two entries in a row are lost.
- If every other answering member is on an old disk, the last second's entries are set aside, as they are for a sound log (C7).
- `plan` still has its own two lines on who is a rival, and the scrub its own vote (D7).

## Three smaller faults of damage

**A lost count of keys** stopped every write that makes or removes a key. We first meant to store "unknown". But a head cannot know that no good copy exists, so one moment without its peers would have cost `DBSIZE` for good.
The writes now count under a second key while the first is lost, and the sum is right as soon as a good copy turns up.

**Many holes** were asked past one at a time. A peer now goes on past its own, and lists them. The script's save, which was not mended 28 s after the start, is there at its first try, after 8 s. With 2,000 holes it takes at most 20 questions.

**No room to cut out a table.** A cut rewrites all that lies within the table's bounds.

| Option (reasoned) | Why not |
|---|---|
| Cut in steps | Pebble takes a bad block at a step's end for the table's end, and drops keys in silence |
| Wait for room | Every reader that meets the block waits too, and Pebble cannot compact. A node that is half alive is worse than one that has stopped |
| Drop the replicas, and copy them anew | Destroys good copies on the word of mates that may be damaged too, and does nothing for a lone replica |
| **Write the table's file again without its bad blocks** | Chosen. It takes only the table's size. Pebble's caches know blocks by their offsets, so it costs one restart |

## Independent testing

A script cut the power of three or five real nodes under eight writers, round after round: all at once, with one member frozen, staggered, or a second time just as a restart's view was issued.
It then spoilt the last one, two or six records of most logs, records further down, or the last frame's whole page, and left one or two members sound. After each start it read every acknowledged key back.
Some runs also wiped a disk, put two back from copies, left two nodes away under `restart-from=most`, rebuilt the views, or ran the damaged nodes alone on this build, among those of `f1a3a4a`.

No round lost an acknowledged write or halted a chain, and none of 30 rounds without damage left a file in `aside/`. Three faults came to light.

**A restart from most disks took cut logs for true ones** (found by reading, then measured). D4 lets a log give way to a whole one "that C3 will ask for", and C8 does without that one.
Two of three nodes restarted with the same bad record. The third had trimmed that entry, and was cut off from the managers. Both cut 300 acknowledged writes, the chain served a wallet's old value, and it halted when the third was heard.

| Option (reasoned) | Verdict |
|---|---|
| Under C8, give way only to enough whole logs that any majority has one | The chain would wait with every node running, if most were damaged |
| Count no log that has been cut | A spoilt write in flight would then keep a chain waiting |
| **A cut log keeps its floor, and reports it while it ends below** | Chosen. C8 waits unless the best log reaches every such floor |

**One bad record kept a chain down after a second power cut** (measured: three runs stopped on it, one of them beside `f1a3a4a`). C3 chooses the longest log, which is the one with writes in flight, and every member joins anew.
The sound members had never logged that write, but their word counted only from the new view on. The map now says since when each node that C3 has kept has been a member, until a view opens. Forty such rounds then passed.
We thought of having the manager work out the floor from the logs that it was offered. That would have put the rule in two places, and one old disk would have spoilt it for good.
Nothing in a log shows whether its node was a member or a learner, so the managers of `f1a3a4a` cannot be helped. Nor can a rebuild. Four rounds waited after one, and the runbook's step 3 ended each with no loss.

**A patched table lost its list of keys,** since it got a new mark. Two bad blocks, one after the other, cost 47 keys in a test that now allows 24.

What held:

- A node on a nearly full disk had bad blocks in a table of records and in one of request IDs. It stopped once for each, was killed five times early in each next start, and was read from throughout.
  No value was wrong, every repeated ID got its first reply, and `picket verify` passed. So it did when rolled back to `f1a3a4a`, after the first stop or after both.
- `DBSIZE` was refused while the count was lost everywhere. It was exact once that was mended, and after a copy, `restore --tag` and a restore into a new cluster. Scripts, TXN, sorted sets and expiry had made and removed keys meanwhile.

With `restart-from=most`, a second power cut before the restart's view has opened makes a chain wait for all of its disks, damaged or not. That is safe, and is what C8 says.
