# Small patches of large values fail other writes

Scripts: `strain_patches_of_saves_fail_writes`. **Open.**

- **Found by** independent testing of `07516e4a`, in its part `strain`.
- **How it showed.** Promise (docs/commands.md, Overload; docs/runbook.md, PicketRequestsFailing): load alone causes no error; a
  client that asks for more than its share is read more slowly, and never refused. Steps: 300 clients each patch one byte of their
  own save of 1 MB with SETRANGE, one request at a time, for 3 s. The data is in memory. Another client buys with INCR. Expected:
  no error. What comes: many patches, and at times the bystander's writes, get INDOUBT. The write window counts a request's own
  bytes, and not the megabyte that it logs, so all 300 are let in at once. --control has the same clients SET the whole save,
  which is more work for the same cores and disk. Nothing fails.
- **Cause.** By reading: `takeTurn` (server/pipeline/limits.go) charges the write window for the request's bytes, and not for the
  megabyte that it logs.
- **Fix.** One attempt was withdrawn. A short write that would log 64 KiB to 1 MiB was thrown away, like one whose reply has outgrown its room, and ran
  again as a large call that paid the window for its room. The script held in its one run. But the change failed `TestAWriteWhoseReplyKeepsGrowingGetsItsRoom`.
  The control also failed 48 of 550 writes in its one run, on four cores that other tests were using; that was not looked into.
- **Test.** `test/known/strain_patches_of_saves_fail_writes.py`, which is expected to fail.
