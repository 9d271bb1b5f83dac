# OUTCOME and the feed show the value that a refusal found to a user who may not read it

Scripts: `tenants_k25_refusal_shows_value`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `tenants`.
- **How it showed.** Promise (docs/use/commands.md, TXN): a refusal leaves out the key and the value for a user who may not read them.
  Steps: `clerk` may use OUTCOME and the feed, but no command that reads a hash. A hash is written before the clerk's feed cursor.
  The shop's REQUIRE on it is then refused. Expected: the clerk sees the refusal without the value. Comes: both OUTCOME and the
  feed give it the value. --control has the shop's REQUIRE hold, so that there is no refusal.
- **Cause.** `outcomeOf` and `appendEntry` in internal/command go by key patterns only.
- **Fix.** A receipt does not say which read found its value. So `OUTCOME` and the feed show it only to a user who may send every read
  of every type. Recording the read would need a new format, and would not cover stored receipts. The reader's own node edits the
  feed's page, so nothing changes between nodes. `RAW` entries are the log's own bytes, and still have whole receipts.
- **Test.** `TestOutcomeShowsEvidenceOnlyToAUserWhoMayReadIt` in `internal/server`, and `TestTheFeedShowsEvidenceOnlyToAUserWhoMayReadIt` in `internal/command`.
- **Cost.** A user with only some reads gets the value from a repeat of the TXN, and not from `OUTCOME`.
