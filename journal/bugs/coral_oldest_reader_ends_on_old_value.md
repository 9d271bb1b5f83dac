# After a move, a new reader can get a key's early changes and miss its later ones

Scripts: `coral_oldest_reader_ends_on_old_value`. **Fixed.**

- **Found by** a tester of a864a0e2. `07516e4a` has it too.
- **How it showed.** A wallet was set to 1 before a merge and to 2 after it. Saves filled `--feed-size` on the target's nodes. `picket feed --once` ended on 1, and exited with 0.
  It also shows for about a trim as a split ages out, when the target's first block goes before the source's last. Counters then skipped a value in 4 of about 3,200 readers, with and without [lingering blocks](tide_new_reader_falls_off_while_growing.md).
- **Cause.** Each feed ages by itself. A reader from `OLDEST` gets the source's changes [first](../feed-order.md), although the target has lost those that followed.
- **How often.** With constant reshapes and a retention of 4 to 8 s, a later tester saw it in 20 to 61% of readers, and in 14 to 39% before blocks lingered, when more fell off first.
- **Last fix.** [`OLDEST` is resolved once](../feed-start.md), before the first page. The source starts after the departure, so the reader has no change of the wallet.
- **Test.** `TestFollowAgainstAModel` in `client`.
