# Without the feed, a deleted key came back

Scripts: `movein_k2_deleted_key_returns`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on moving in and out.
- **How it showed.** A pass that a client had deleted was back after its old deadline, and not listed.
- **Cause.** No deletion in the feed passed for an expiry, even if the feed had been missed.
- **Fix.** The ledger records a gap in the feed until a whole pass has followed. Across a gap, the key is listed.
- **Test.** `TestWithoutTheFeedADeletionDoesNotPassForAnExpiry` in `internal/tools/importer`.
- **Cost.** With the feed off or too short, a key that truly ran out and was renewed is listed too.
