# Newest cursors wait for a pause between moves

Script: `petrel_newest_cursors_wait_out_reshape`. **Fixed.** [A fix](coral_newest_reader_skips_changes.md) caused it, and stays, since its bug was a silent gap.

- **Found by** that fix's tester, in three runs of three.
- **How it showed.** While empty chains went between 64 and 512, a client 150 ms away took 45 s for its cursors, where it had taken 2. An import gave up after 60 s.
- **Cause.** `Cursors(Newest)` ends only after a round in which no chain had a hand-over.
- **Mended** for a plain import, which needs only chain 0's cursor, and now waits for no other. That has no test of its own. `--follow` still waits.
- **Last fix.** [A source starts past a departure](../feed-start.md) only if its target is past the arrival, so no cursor is taken again.
- **Test.** `TestEndlessSplitsHoldUpNoNewReader` and `TestNewestCursorsLeaveNoGapAcrossAMove` in `client`.
