# Commit said that nothing was applied, and the purchase landed later

Scripts: `callers_not_applied_yet_charged`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on clients.
- **How it showed.** A head froze with an attempt in its socket. The retry got `ERR Function not found (TXN step 1)`, and `Commit` gave `ErrInvalid`. The function was loaded, the head came back, and the player paid twice.
- **Cause.** The client takes an error that names a step for the ID's stored outcome. This one was never stored.
- **Fix.** An error that is no outcome ends with `(this attempt only)`, and the client stays in doubt after it: [repeats.md](../repeats.md). This one also no longer has the words `(TXN step`, which mends programs that are built on the older client.
- **Test.** `TestNoMishapMakesAPaidOrderLookUnpaid` in `internal/server`, and `TestWhatARetryConcludes` in `client`.
- **Cost.** The error's text has changed. A head of `07516e4a` still gives the old one.
