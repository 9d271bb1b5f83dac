# OUTCOME and the feed show the value that a refusal found to a user who may not read it

Scripts: `tenants_k25_refusal_shows_value`. **Open.**

- **Found by** independent testing of `07516e4a`, in its part `tenants`.
- **How it showed.** Promise (docs/commands.md, TXN): a refusal leaves out the key and the value for a user who may not read them.
  Steps: `clerk` may use OUTCOME and the feed, but no command that reads a hash. A hash is written before the clerk's feed cursor.
  The shop's REQUIRE on it is then refused. Expected: the clerk sees the refusal without the value. Comes: both OUTCOME and the
  feed give it the value. --control has the shop's REQUIRE hold, so that there is no refusal.
- **Cause.** By reading: `outcomeOf` and `appendEntry` in internal/command go by key patterns only.
- **Fix.** None has been tried yet.
- **Test.** `test/known/tenants_k25_refusal_shows_value.py`, which is expected to fail.
