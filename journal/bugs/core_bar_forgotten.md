# A witness that restarted could forget a bar along with the managers

No script. **Partly fixed.** The rest is a [limit](../../docs/use/promises.md#limits).

- **Found by** reading the code and the project's own documents.
- **How it showed.** Reasoned only. Three members stay cut off after a takeover. Every manager returns on an old disk, and briefs the restarted witnesses with no bar. The three get a lease again, and serve old values.
- **Cause.** A witness refuses such a briefing if it knows a later map. But bars travel apart from maps, and it stored a map's version only some time later.
- **Fix.** A bar carries the version of its map, and a witness has that on disk before it releases the bar. Any lease needs one of the half that did.
  What is left is a takeover that the managers released, of which most witnesses never heard. Once the managers have forgotten it, those witnesses and the three members hold just what they would
  had it never happened, and in that history they must serve. That is [the managers' fork](known_managers_forget_fork.md).
- **Test.** `TestAWitnessKnowsTheMapOfABarBeforeItReleasesIt` in `internal/net/control`.
- **Cost.** A takeover that needs witnesses waits for one more small file on their disks.
