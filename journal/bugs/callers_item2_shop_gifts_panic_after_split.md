# The shop's WatchGifts panicked after a split

Scripts: `callers_item2_shop_gifts_panic_after_split`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `callers`.
- **How it showed.** Index out of range.
- **Cause.** Its list of cursors could not grow.
- **Fix.** It takes a pointer to the list.
- **Test.** `TestGiftsAreWatchedThroughASplit` in `examples/shop`.
- **Cost.** None.
