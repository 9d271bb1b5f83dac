# After a move, a new reader can get a key's early changes and miss its later ones

Scripts: `coral_oldest_reader_ends_on_old_value`. **Open.**

- **Found by** a tester of a864a0e2. `07516e4a` has it too.
- **How it showed.** A wallet was set to 1 before a merge and to 2 after it. Saves filled `--feed-size` on the target's nodes. `picket feed --once` ended on 1, and exited with 0.
  It also shows for about a trim as a split ages out, when the target's first block goes before the source's last. Counters then skipped a value in 4 of about 3,200 readers, with and without [lingering blocks](tide_new_reader_falls_off_while_growing.md).
- **Cause.** Each feed ages by itself. A reader from `OLDEST` gets the source's changes [first](../feed-order.md), although the target has lost those that followed.
- **Not tried,** for lack of time. `FELLOFF` would keep every new reader out for the source's whole retention.
- **Left to try.** Leave out a source's changes to the slots of a release whose acquire has gone. A page would need each change's slot, and a saved cursor would have to carry that filter.
- **Remedy.** To rebuild the data, take the `NEWEST` cursors and scan.
- **Test.** `test/known/coral_oldest_reader_ends_on_old_value.py`, which is expected to fail.
- **How often.** With constant reshapes and a retention of 4 to 8 s, a later tester saw it in 20 to 61% of readers, and in 14 to 39% before blocks lingered, when more fell off first.
