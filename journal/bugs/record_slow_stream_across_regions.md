# A large reply from another region comes at 64 KiB a round trip, or stalls

**Open.** It has no script in the project.

- **Found by** the [recorded check](../independent-check.md) of `fbfe39b9`. A read of 10 MB had not ended after 25 s. It was sent to a node that had just woken, and whose region had no members.
- **Cause, by reading.** A forwarded stream is resumed for [each piece](../large-replies.md). At a round trip of 160 ms, its 160 pieces take 26 s. The record did not show whether bytes were arriving, so a hang is not ruled out.
- **Measured.** With `picket dev --regions --replicas 2`, an `HGETALL` of 1.3 MB took from 9 ms to 1.5 s, by the node that was asked. The latter fits 20 pieces of 80 ms.
- **Seen again on `9c921fb0`, and there it looks like a hang.** An EXEC of seven `HGETALL`s of 1.3 MB went to a node in `asia`, 0.7 s after `eu` was killed, while chains merged.
  After 25 s it had not ended, and no byte had come in the last second. The two requests behind it waited too. The cause of that is not known.
- **A fix** for the pace would let a stream have several pieces under way, with room set aside for them.
- **Remedy.** Read large keys in pages, or at a member. Give requests a timeout.
