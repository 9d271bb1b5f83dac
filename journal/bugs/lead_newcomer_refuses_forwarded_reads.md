# A node that was no member refused clean keys, beside a newcomer and a dead head

Scripts: none. **Fixed.** It broke promise 4. `07516e4a` has the same code.

- **Found by** the copy of the moment drill that [lead_marker_stops_feed](lead_marker_stops_feed.md) describes, on unchanged nodes.
- **How it showed.** With no manager majority, two nodes answered `GET` of a key that was never written again with "a member of the chain is missing", for as long as they were asked. The members served it.
- **Cause.** A connection always forwards its reads to the same member. That one had just been moved to the end, was not proven, and so turned reads away to the head.
  The head was dead. For the first 1.3 s the read went to and fro between the two. After that the newcomer refused at once, which is right only for a write.
- **Fix.** A read that is turned away is never refused for the head's silence. The forwarding node passes over the members that do not answer it.
- **Test.** `TestAForwardedReadGetsPastANewcomerAndADeadHead`, seen to fail without the fix. In the copy of the drill, no key's read was refused afterwards (one run, with 18 chains caught so).
- **Cost.** Only a read that has been turned away does more work. Amid a rolling upgrade, an older forwarding node gets its error after 1.3 s instead of at once.
