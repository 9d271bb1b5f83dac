# Four more ways to let the last good copy of a value go

No script. **Fixed.**

- **Found by** reading the code of D6.
- **How it showed.** Only in tests. A value was bad on every member, and a node that had been away had it.
  1. A member restarted, forgot that it wanted the value, and would have let that node drop its copy.
  2. That node took a copy without the value, since a bad block of some other table failed its look at its own.
  3. That node's tables were ahead of its damaged log, so it supplied nothing, and then dropped the chain.
  4. A scrub could pass over the bad value as in 2, and then took the member for whole. This was only reasoned.
- **Cause.** (1) The mark of a wanted value was set only after every holder had been asked. The mender could take it off while a copy was being installed. A bad list of blob files was rewritten without it.
  (2, 4) Any failed read counted as having no such value. (3) That drop asked only whether a peer had the entries.
- **Fix.** (1) The mark is set before anyone is asked, stays during an install, and is put into a list that replaces a bad one. (2, 4) Such a read waits for the bad table to be cut out, and is made again.
  (3) A peer that lacks the entries lists the values that it wants, and the node keeps its copy while it has one of those. It supplies them by their hash, whatever its tables' position.
  It was also suspected that a hole counts as mended before its fill is saved. It does not: the chain needs its other copies until the whole attempt has ended.
- **Test.** All of `wanted_test.go` in `internal/store`.
- **Cost.** Two fields in the reply to a node with a damaged log, which earlier releases ignore. A write of the list of blob files before and after each mend of values.
  A learner now reads its log once for a copy, where it did so for each lost value.
