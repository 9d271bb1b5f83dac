# Small patches of large values fail other writes

Scripts: `strain_patches_of_saves_fail_writes`. **Fixed,** at the second attempt.

- **Found by** independent testing of `07516e4a`, in its part `strain`.
- **How it showed.** Promise (docs/use/commands.md, Overload; docs/run/runbook.md, PicketRequestsFailing): load alone causes no error; a
  client that asks for more than its share is read more slowly, and never refused. Steps: 300 clients each patch one byte of their
  own save of 1 MB with SETRANGE, one request at a time, for 3 s. The data is in memory. Another client buys with INCR. Expected:
  no error. What comes: many patches, and at times the bystander's writes, get INDOUBT. The write window counts a request's own
  bytes, and not the megabyte that it logs, so all 300 are let in at once. --control has the same clients SET the whole save,
  which is more work for the same cores and disk. Nothing fails.
- **Cause.** `takeTurn` (server/pipeline/limits.go) charged the write window for the request's bytes, and not for the megabyte that
  it logs. Also, a window that gave no turn for 100 ms let one write of every client pass, of any size. That is meant for a stalled
  chain, but a busy machine looks the same.
- **The fix that was undone** (`7794b7a9`). Only a run shows what a write logs. If that is over 64 KiB more than twice its size, the head's node lends it the bytes, up
  to eight windows in all (`Window.Lend`). Beyond that the run is thrown away, like one whose reply has outgrown its room. It runs
  again once the client's own node has had a turn for what it logs. A stuck window lets writes
  of over 64 KiB pass at eight windows for each 100 ms, which is 40 MiB a second by default. Transfers still pay only for their words.
- **Tried.** Throwing away every such run made a lone APPEND run twice, and failed `TestAWriteWhoseReplyKeepsGrowingGetsItsRoom`.
  With loans but no pace, 33 of 791 and 1 of 755 writes still failed, against 137 of 626 before. With both, none of about 900 failed
  in each of four runs, on four shared cores.
- **Why it was undone.** It caused [two](plumb_patches_hold_up_large_reads.md) [regressions](plumb_failover_holds_other_saves.md) that were mended, and [a third](plumb_forwarded_patches_fail.md) whose cause was not found.
  That one failed writes which `07516e4a` takes. This bug needs fewer clients, but the release has it too.
- **The fix.** The size is looked up before the write runs, in the memory of its client's own node (`Request.Rewrites`), so no run is thrown away.
  A stuck window lets such writes pass only until 8 MiB of what they did not send are under way. Whole saves pass as before.
  In two runs none of 1,086 and 1,181 patches failed, against 204 of 834, and the bystander's longest write took 0.03 s, against 2.1.
  With 700 clients at each of three nodes, which [the first fix failed](plumb_forwarded_patches_fail.md), none of 2,100 patches of 300 saves failed, against 2,044 (one run each).
- **What is left.** A script's patches are not charged. Nor is a patch of a value that the node has not in memory, or of a chain that it is not in, beyond its offset.
- **Test.** `TestAPatchIsChargedForItsWholeValue`.
