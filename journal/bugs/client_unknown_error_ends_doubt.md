# The Go client took any unknown error for a request's outcome

No script. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on client.
- **How it showed.** By reading only: after a lost reply, any `ERR` made `Commit` say that nothing was applied.
- **Cause.** `judge` took every error that it did not know for the stored outcome, even one from a redial's handshake.
- **Fix.** Only an error that names a step of the TXN ends a doubt. Handshakes no longer happen inside a request.
- **Test.** `TestWhatARetryConcludes` in `client`. Its case of an error in a step now has the server's real text.
- **Cost.** After a lost reply, a final error that names no step comes as `ErrInDoubt`.
