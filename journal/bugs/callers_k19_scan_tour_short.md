# A SCAN tour of the masters misses keys, with no error, if a node that stood in for an absent head has restarted

Scripts: `callers_k19_scan_tour_short`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `callers`.
- **How it showed.** Promise (docs/use/commands.md, Scans): "A tour of the masters meets every key or gets an error, through restarts,
  failovers, splits and merges." The page excepts this case, but a client cannot know that it is in it. The brief: a restart never
  costs a right answer. Steps: everything is killed and comes back, but for one chain's head. A client reads the map at a node of
  the other chain. The head comes back, and that node is restarted as planned. The client visits each master of its map. Expected:
  both keys, or an error. Comes: one key. --control leaves out the planned restart.
- **Cause.** By reading: A node that restarts forgets for which absent heads it has stood in.
- **Fix.** A node syncs the slots that it stands in for to `stand-ins.json` before it gives out that map. If it cannot read the
  file later, it covers every slot. A rebuild had the same fault at the managers: it now gives each chain the former head `*`,
  which stands for any node and ages as other former heads do. Older nodes ignore both, so this needs no format.
- **Not chosen.** Covering everything for an hour after each start needs no file, but repeats every key once for each master.
- **Cost.** One sync when a node begins to stand in. For at least an hour after a rebuild, each master's `SCAN` and `KEYS` cover
  the whole cluster.
- **An empty folder.** A stand-in that came back with one had lost the file. It cannot tell that from being new, and to cover everything on each new node would repeat keys in every new cluster.
  A manager can tell: when the node connects, before its report is heard, the map has its name or not. The manager's first message says so, and the node then stands in for every slot, and syncs that before it claims the folder.
  So for at least an hour, such a node's `SCAN` and `KEYS` cover the whole cluster.
- **What is left.** The limits of an hour and of ten minutes.
- **Test.** `TestAStandInCoversItsChainAfterARestart` and `TestAMasterScansWhatAClientMayTakeItToHead` in `internal/server`, and
  `TestAfterARebuildAnyNodeMayHaveBeenAHead` in `internal/protocol/plan`. `TestANodeScansEveryChainUnlessItsFolderHasServedAtItsAddress` in `test`.
