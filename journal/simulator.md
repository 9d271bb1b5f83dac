# The simulator

**Problem.** The first model checked the rules on one key and four nodes, but not the code, the planner, W5, W6,
hand-backs or drift. Real processes check those at a few runs a minute, and a failure does not replay.

## Choices (reasoned)

- **Events, not goroutines.** `chain` and `plan` do no I/O, so one heap of closures drives them. `testing/synctest` would
  have run `node` and Pebble too, but leaves the order of goroutines to the runtime: no replay.
- **No Raft.** The planner needs only a register that is sometimes away, and that may or may not keep a proposal in doubt.
- **An oracle beside Porcupine.** A lease that outlives its view by 10 ms harms a client only if a write and a read both
  fall into those 10 ms. The oracle sees it the moment the view opens.
- **Many short, different worlds.** Each seed draws its own speeds and its own subset of faults, and a new view can spring a
  fault at once, since chance alone rarely hits a change half-way.

## Measured

A seed is about 12,000 events and 6.5 simulated seconds, and costs 14 to 16 ms on a busy machine. The profile is flat: allocation
29%, the planner 15%. A 1 GiB heap took 18 s of CPU for 1,200 seeds, 128 MiB 24 s, and 48 MiB 30 s, so `picket-lab sim` collects at 1 GiB.

It found no safety bug in `chain`, and three bugs in how the planner keeps chains alive ([first-bugs.md](first-bugs.md)). One was
not even a failure: it showed as the slowest seed to resume, 6.7 s where the worst has since been about 3 s. So the summary prints that seed.

## What the mutants taught

"Every check passed" on the first 10,000 seeds meant less than it seemed.

- A planner that **never removes a silent member** passed. The calm phase healed every fault first, so no failover was ever
  required. Some seeds now end with deaths that nobody attends to, and that at once found the worst bug: the survivor of four
  deaths removed in favour of the dead. We had believed that the dead would always be quiet for half a lease before they were accused.
- Three broken rules (L1's promise to a non-member, W3's mark short of the marker, and a moved head that counts as proven) ran
  30,000 seeds without harming a client: other rules mask them nearly always. Each now has a check at the step that breaks it. That shows
  the code obeys the rule, not that the simulator could find the harm.
- The first mutant of V4 changed nothing, because a second guard still held. It takes two edits.

## Where the simulator itself was wrong

- Its disk trimmed the log during a snapshot, which the store does not. Learners copied for ever.
- It required a chain to serve in a view that only a non-member had heard of (seed 43003).
- It counted a logged write that was sent elsewhere as a false TRYAGAIN. It now requires that a later view has committed without that entry.
- It dealt the unattended deaths while the planner was still moving members, or acting on old evidence (seeds 13136, 216314, 304329, 341814, 415517:
  the last four in a first run of 450,000). With `min-replicas` 2, three deaths in the 100 ms before such a view leave too few proven
  members. We see no safe way round it: those three might be alive behind a partition, holding leases. The deaths now follow four quiet
  leases, and the race is listed as a limit.

## Mutants that were caught by luck

Read leases and a change to the managers shifted the random draws, and two mutants then survived 30,000 seeds. Nothing had got weaker:
they had been caught only when a rare run came to harm, so each change to the code drew the lottery again.
We took a first catch after about 8,000 seeds as a sign of the same, and strengthened those too. Measured, as the first seed that fails:

| Mutant | Before | Now | By |
|---|--:|--:|---|
| V4 send nothing before the marker | none in 30,000 | 0 | a check of each message to a successor against the sender's log |
| M3 no vote in the disk's term | none in 30,000 | 1 | a check that the floor refuses a candidate of that term |
| M3 the witnesses alone give no floor | 15,861 | 3 | a check that another manager has answered |
| W3 a sync of cut entries does not count | 7,685 | 50 | a new fault |

The checks draw no random numbers, so they move no other seed. As before, they show that the code obeys the rule, and not that the simulator could find the harm.

Checks did not help W3. One on each mark that is passed left it at seed 7,685, and one on each entry that is handed over to be applied found nothing in 5,000 seeds.
Counting showed why: in those 5,000, the sync of a cut entry finished just once while another entry stood in its place. A proven member never cuts its log,
so the likely victim is a head that is moved to the end. Such a head now hears of its move late and has a slow disk, and 10 of the first 536 seeds catch the mutant.
The four other mutants that took over 1,000 seeds and depend on the first story kept their seeds. The real code passed seeds 0 to 95,999 with all of this.

## Review of three checks that changed with the read leases

Each was read by someone who had not written it, for whether it asks less of the system than the documents promise.

- **An arbiter is held only to the bars that the managers still have. The excuse is sound, but it was too wide.** Bars live only with the managers (L6), so once
  they have forgotten one, a restarted arbiter cannot know it. That is M4's stated limit. A briefing from a leader that knows less than its arbiter, and any lease
  outside the current view, still fail the run. But the check compared each promise with the planner's own record of the bar, in both stories, and so also
  excused a planner that dropped a bar with no disk harmed. A mutant that clears the bar with each view lasted until seed 758. The excuse is now given only
  at the step where a leader forgets or the operator rebuilds, and that mutant, which is now on the list, falls at seed 40.
  The simulator is still stricter than the limit, which allows three cut-off members to serve old values. A seed that gets that far will fail.
- **The full-size test counts only changes to chains. Sound.** What had failed was the test's demand on its own set-up, and no promise. The seed, the 65 and the 30
  are as they were, and 54 chains are half told where 19 were. A change to a chain need not be a view, but the 30 are counted from what replicas know, so a miscount can only fail the test.
- **`drill moment` takes an unanswered write to a head that died with its tail as in doubt. Sound.** A dead head cannot say INDOUBT, and R2 forbids reading a key
  that the dead tail may have committed. In the failing record, chains 100 and 348 each lost head and tail with one such write under way. The other members kept their leases
  and refused the key. After the outage, and before the client's retry, a read of each showed the old balance plus exactly that write's amount. So both writes had been
  logged, and the refusals were right. The excuse needs that chain's own failed head, and keeps the time limit and the allowance of one unexplained chain.
  It cannot tell a write that the head never logged, so a chain that wrongly refused reads could hide behind one, but only if it had lost both ends.

## A state that 400 seeds did not reach

After the planner stopped taking a node that has just restarted for a survivor ([warm-mates](warm-mates.md)), `TestSeeds` failed: no seed reached the limit of M4, where a view's number would be used again.
No promise was broken. In 4,000 seeds, 36 had reached it before that change and 24 after, so any change had up to one chance in eleven of failing this way.
Running more seeds would have weakened that check. The seeds and their faults stay as they were, and up to a fifth of the second stories now end with one more fault, which aims at that limit. It is reached by 61 of 4,000.
A first try, in which a node stayed down while the managers forgot its removal, gave only 29: the other nodes remembered, and raised the alarm.

## A check that missed a late repeat

Seed 51655 on `54b89a0` failed M3's check of floors. One manager's disk was old, a second had lost its notes, and the third was down. Of three witnesses, one was behind, one was down, and one had been emptied.
A repeated message, two seconds late, then gave the emptied one an old note, so that it counted. That is the limit which the check excuses: most witnesses have an older note.
But the check looked at each disk only at the manager's start and after each harm, and so saw an empty disk. It now also looks when an empty disk gets its first note. Nothing else changes,
since between harms a note only rises. Real notes travel over TCP, which delivers nothing to a later process.
