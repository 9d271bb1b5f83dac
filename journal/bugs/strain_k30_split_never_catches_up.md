# A split never ends under heavy saves

Scripts: `strain_k30_split_never_catches_up`. **Open.**

- **Found by** independent testing of `07516e4a`, in its part `strain`.
- **How it showed.** Promise (docs/growing.md): the cluster serves while it grows, and the splits end. Steps: 200 clients each SET
  their own save of 40 KB, one request at a time. There are 8 MB of data in all, in memory. One chain becomes two. Expected: the
  slots are handed over within 19 s, while the load goes on. What comes: it lasts as long as the load. The target asks for the
  freeze only if a round of changes has at most 16 batches, a save is a batch by itself, and more than 16 commit while the target
  commits the last round. --control has the same load, but all of it on the slots that stay.
- **Cause.** By reading: `catchUp` (move/target.go) asks for the freeze only after a round of at most 16 batches, and nothing
  slows the source.
- **Fix.** None has been tried yet.
- **Test.** `test/known/strain_k30_split_never_catches_up.py`, which is expected to fail.
