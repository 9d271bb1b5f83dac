# One user's scripts hold up others' reads

Scripts: `strain_k26_one_user_holds_up_all`. **Open.**

- **Found by** independent testing of `07516e4a`, in its part `strain`.
- **How it showed.** Promise (docs/commands.md, Overload): a client that asks for more than its share is read more slowly, so
  others go on. Steps: 100 connections loop on an EVAL_RO that runs until its steps are used up. Another client GETs a save of 200
  KB at the same node. Expected: the GET takes under 1.5 s. What comes: it waits behind all of them, since they share one queue
  for four piece makers. --control sends the same flood to another node, which runs on the same cores.
- **Cause.** By reading: All users share the one queue of `diskPool.pieces` (server/pipeline/disk.go).
- **Fix.** None has been tried yet.
- **Test.** `test/known/strain_k26_one_user_holds_up_all.py`, which is expected to fail.
