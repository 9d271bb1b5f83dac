# A marker in doubt stopped the feed for a whole outage

Scripts: none; the drill `moment --chains 128 --min-replicas 2` showed it. **Fixed.** `07516e4a` has the same code.

- **Found by** CI, on `a864a0e2`. It was the one failure of 562 jobs, and the same drill had passed an hour before.
- **How it showed.** Five of six live nodes refused `PICKET FEED 12 NEWEST` after 2.91 s, and had served that chain's keys and its scan just before. Only eight lines of the output were kept.
- **Finding the cause from those lines.**
  - The counts of skipped checks fit only the outage with two deaths. 2.91 s is two requests that each ran to their deadline, so the members thought their tail alive.
  - A scan differs from a page of the feed only in passing over entries with no effects, and the only such entry is a view's marker.
  - Wrong guesses: that the leader had removed the dead nodes before it was killed (gaps of 0.3 and 1.1 s issued no view), and a lost question to the tail (each beat repeats it).
  - A copy of the drill that began its outages 2.05 and 2.3 s after the cluster was whole, amid the evening out of heads, gave the same error after 2.91 s in both runs.
- **Cause.** The planner had just moved a member to the end of the chain, or let one join. That tail is not proven until the view opens, and the marker could not pass the dead member.
  So the members before it held the marker in doubt, and nobody could tell them more. docs/use/promises.md allows the feed to be refused only while keys are dirty.
- **Fix.** A page waits as a scan does. The earlier reason against that, that the feed names positions, holds for one answer only: `BADCURSOR`, since another member may have committed the marker
  and given it out as a cursor. So that verdict alone is checked again, with the full wait.
- **Left.** With a write in doubt as well, such a chain refuses scans, the feed and that write's keys, as with a silent tail. The limit in docs/use/promises.md now names this case.
  A reader whose cursor is the marker waits for a member that has committed it. `OLDEST` needs every member (F3).
- **Test.** `TestAMarkerInDoubtHoldsUpNoPageOfTheFeed`, seen to fail without the fix.
- **Cost.** None while every member answers. A bad cursor is looked up twice.

The drill was at fault too: see [moment_planner_moves_as_outage_begins](moment_planner_moves_as_outage_begins.md).
