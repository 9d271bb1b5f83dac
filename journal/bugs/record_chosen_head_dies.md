# Four equal copies waited for the one that had been chosen

Scripts: `record_chosen_head_dies`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on record.
- **How it showed.** After a restart of all nodes, the head died before the view opened. The chain stayed down until it returned.
- **Cause.** Only the chosen member counted as proven, though the others had reported the same log.
- **Fix.** The members right behind it whose logs are equal count as proven too (C3).
- **Test.** The last two stories of `internal/protocol/plan/testdata/recovery`, and the mutant "C3 only an equal log counts as proven".
- **Cost.** None.
