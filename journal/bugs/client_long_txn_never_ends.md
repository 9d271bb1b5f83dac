# The Go client cut off a long write at every try

Scripts: `client_long_txn_never_ends`. **Fixed.**

- **Found by** further independent testing of `283f004`, in its part on client.
- **How it showed.** A TXN that ran for seconds and had a large reply was never applied, and each try stalled its chain.
- **Cause.** The client reset a connection after 2 s of silence. The head needs a second run for a large reply, and dropped the request before that.
- **Fix.** A write that has met silence goes on a connection of another kind, which is kept for as long as its node answers on any.
- **Test.** `TestAWriteThatRunsForLongIsWaitedForAtItsNextTry` in `client`.
- **Cost.** The first try is still wasted, and the head still runs such a write twice.
