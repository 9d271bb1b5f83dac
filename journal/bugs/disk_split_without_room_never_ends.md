# A split that does not fit starts over without end

Scripts: `disk_split_without_room_never_ends`. **Open.**

- **Found by** independent testing of `07516e4a`, in its part `disk`.
- **How it showed.** Promise (docs/growing.md): "The cluster serves meanwhile" during a split, and "you may ask for another number
  at any time". docs/storage.md: writes are refused only once a disk is down to its reserve; a copy that does not fit "is put
  off". Steps: three nodes on disks of 600 MB hold 330 MB of saves in two chains. All is well, and small writes are taken. The
  operator asks for four chains, and 20 s later, seeing NOSPACE, for two again. No client adds data: each only increments one
  counter. Expected: the split is refused, put off or called off, and purchases go on. At the least they go on once two chains are
  asked for. What comes: the copy fills every disk to its reserve, is thrown away, and starts again, for good. Nothing calls it
  off. At each turn, every chain answers NOSPACE to writes for some seconds. With --auto nobody asks for anything: the same data
  is in one chain, which splits by itself after a minute (150 s). The control asks for no split.
- **Cause.** By reading: `reshape` (internal/plan/chains.go) starts up to 32 moves with no look at the room, and `splitOutgrown`
  (outgrown.go) looks only at the mean fullness. At the reserve `move.Install` is refused and the attempt fails. The next attempt
  (`untilReleased` in internal/move/target.go) drops what was copied, which frees the room, and copies it again. `endMove` calls a
  move off only for a chain that has restarted or is lost.
- **Fix.** None has been tried yet.
- **Test.** `test/known/disk_split_without_room_never_ends.py`, which is expected to fail.
