# An expiry passed for proof that clients use the master

Scripts: `carry_expiry_clears_doubt_of_replica`. **Fixed.**

- **Found by** a new tester of the fix that made the import [ask for evidence](../following-redis.md#evidence-in-place-of-silence).
- **How it showed.** Fields ran out on an abandoned master. The import said `safe`, and 200 wallets lacked their purchases.
- **Cause.** The doubt of an earlier replica ended once Redis named a key that differed from Picket's. Every key does until it is first copied.
- **Fix.** The key must have been the same on both sides, or be new since the pass, and Redis's count of write commands must have moved too. The count alone would take in other databases.
- **Test.** `TestAKeyThatIsNamedBeforeItsFirstCopyClearsNoDoubt` in `internal/tools/importer`.
- **Cost.** A write to a key that has yet to be copied no longer ends the doubt.
