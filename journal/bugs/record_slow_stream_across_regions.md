# A large reply from another region came at 64 KiB a round trip, or stalled

**Mended.** The tests are in `internal/server/distant_test.go`, and each fails without its fix.

- **Found by** the [recorded check](../independent-check.md) of `fbfe39b9`. A read of 10 MB had not ended after 25 s. It was sent to a node that had just woken, and whose region had no members.
- **Seen again on `9c921fb0`.** An EXEC of seven `HGETALL`s of 1.3 MB went to a node in `asia`, 0.7 s after `eu` was killed, while chains merged.
  After 25 s it had not ended, and no byte had come in the last second.

Reading the path for a hang found three faults:

| Fault | Measured, on a fake clock | Fix |
|---|---|---|
| A forwarded stream is resumed for [each piece](../large-replies.md), and all but the first had 64 KiB | 131 trips for 10 MB, which is 21 s at 160 ms | Between regions, every piece for another node has a MiB: 13 trips at most |
| A read that was given up, when its member fell silent, still drew its whole reply. Its next try waited behind that, so the client got no byte | 12 MB sent for a reply of 3 | It is dropped, and the reads behind it start again |
| A read that was turned away waited for those behind it to report. If one was paused for room, the rest never did | UNAVAILABLE, once its patience had run out | The paused one is dropped |

Both nodes already set 2.5 MiB aside for each piece, since any may end in the largest value, so the bound on memory is what it was.
Several pieces under way would be quicker still, but need a new note on the link, and a queue in each call. In one region pieces stay small, so that a slow client holds less.

**Which fault stalled the second sighting is not known,** since its record was not kept. The second fault fits. So does the first, if the next region froze in the last second.
No wait without an end was found. The same scenario has since been run once, with four losses of a region, and every request was answered.
