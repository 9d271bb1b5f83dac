# One user's scripts hold up others' reads

Scripts: `strain_k26_one_user_holds_up_all`. **Fixed** for scripts at one node. The rest is open, and has no script.

- **Found by** independent testing of `07516e4a`, in its part `strain`.
- **How it showed.** Promise (docs/use/commands.md, Overload): a client that asks for more than its share is read more slowly, so
  others go on. Steps: 100 connections loop on an EVAL_RO that runs until its steps are used up. Another client GETs a save of 200
  KB at the same node. Expected: the GET takes under 1.5 s. What comes: it waits behind all of them, since they share one queue
  for four piece makers. --control sends the same flood to another node, which runs on the same cores.
- **Cause.** By reading: All users share the one queue of `diskPool.pieces` (server/pipeline/disk.go).
- **Fix.** A read that is to run a script at a piece maker first takes one of its user's three turns (`roomForPiece`). It does so
  before it claims memory, since that queue is shared too. It keeps no turn while it waits for its client or another node.
  Beside the flood, the longest GET took 0.02 s.
- **Test.** `TestALargeReadDoesNotWaitBehindAUsersScripts` and `TestScriptsOfClientsThatStallOrLeaveKeepNoTurn`, in internal/server.
- **Cost.** One user's long read-only scripts get three of the four piece makers.
- **What remains.** By reading: a user's long or large scripts wait behind its own others. Heavy reads that are no scripts, such as
  unions, take no such turn. A node that forwards a flood of scripts sets memory aside for them while they wait at the other node,
  so the large reads that it forwards still wait behind them.
