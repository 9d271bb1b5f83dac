# A Commit that had applied its Txn said that it had applied nothing

Scripts: `client_erased_own_attempt`. **Fixed.**

- **Found by** further independent testing of `283f004`, in its part on client.
- **How it showed.** The first attempt was applied and its reply lost. A tag that it named was erased before the retry, and the call returned `ErrIDErased`.
- **Cause.** `IDERASED` ended a doubt even when it said "applied". And a call in doubt also matched errors such as `ErrIDExpired`, which say that it applied nothing.
- **Fix.** Only an erased refusal ends the doubt. A call in doubt matches `ErrInDoubt` alone, and has the other error in its text.
- **Test.** `TestWhatARetryConcludes` in `client`. It used to require that both errors match, and now forbids it.
- **Cost.** A program learns the other error from its next Commit.
