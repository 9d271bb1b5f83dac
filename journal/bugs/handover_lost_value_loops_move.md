# One value with no good copy makes a split start over without end, which pushes every change out of the nodes' feeds

Scripts: `handover_lost_value_loops_move`. **Open.**

- **Found by** independent testing of `07516e4a`, in its part `handover`.
- **How it showed.** Promises: "What has no good copy stays unreadable, and the rest of its chain goes on" (docs/storage.md);
  copies go past what is lost (docs/protocol-recovery.md, D6); "You may ask for another number at any time" (docs/growing.md).
  Steps: one save is bad on every replica. The operator splits its chain, which holds 3 MB, and 25 s later asks for the old number
  again. A reader of the other chain's feed, which has one change to read, pauses meanwhile. The feeds may take 32 MiB. Expected:
  the move ends, one way or the other. What comes: it copies the same rows several times a second for ever, status says that no
  fix is needed, and the other chain's reader gets FELLOFF. --control leaves one good copy.
- **Cause.** By reading: `rows` in internal/move/source.go fails on any damage, and `untilReleased` begins again after 100 ms. A
  repair's copy goes past lost values, and a move's does not.
- **Fix.** None has been tried yet.
- **Test.** `test/known/handover_lost_value_loops_move.py`, which is expected to fail.
