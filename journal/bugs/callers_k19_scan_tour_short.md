# A SCAN tour of the masters misses keys, with no error, if a node that stood in for an absent head has restarted

Scripts: `callers_k19_scan_tour_short`. **Open.**

- **Found by** independent testing of `07516e4a`, in its part `callers`.
- **How it showed.** Promise (docs/commands.md, Scans): "A tour of the masters meets every key or gets an error, through restarts,
  failovers, splits and merges." The page excepts this case, but a client cannot know that it is in it. The brief: a restart never
  costs a right answer. Steps: everything is killed and comes back, but for one chain's head. A client reads the map at a node of
  the other chain. The head comes back, and that node is restarted as planned. The client visits each master of its map. Expected:
  both keys, or an error. Comes: one key. --control leaves out the planned restart.
- **Cause.** By reading: A node that restarts forgets for which absent heads it has stood in.
- **Fix.** None has been tried yet.
- **Test.** `test/known/callers_k19_scan_tour_short.py`, which is expected to fail.
