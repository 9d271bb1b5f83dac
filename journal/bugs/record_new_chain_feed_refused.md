# The feed of a split's new chain was refused for a moment

**Fixed.**

- **Found by** the [recorded check](../independent-check.md) of `fbfe39b9`: 151 times `UNAVAILABLE the chain has no members yet`, in a run with no fault.
- **Cause.** A page counts a chain from when the split is ordered, and its first view comes later.
- **Fix.** Such a request waits, within its usual deadline, if the managers answer. With no majority it does not wait for the view, which would hold up a reader's other chains.
- **Test.** `TestANewChainsFeedIsServedOnceAPageCountsIt` in `test`.
