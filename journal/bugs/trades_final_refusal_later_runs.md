# A final IDREUSED refused was later applied

Scripts: `trades_final_refusal_later_runs`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on the economy, and by a reading of the manual.
- **How it showed.** A TXN was refused because the tag of its routing key had used the ID, and ran when it was repeated under another. And at format 8, a slot's second use of an ID got the same words, and ran after the upgrade.
- **Cause.** Neither refusal was stored.
- **Fix.** The first leaves a pointer to the receipt that refused it, under its steps' digest. Format 8 cannot store either, so there both are an `ERR` for this attempt only. [repeats.md](../repeats.md) says why `IDREUSED applied` leaves no pointer.
- **Test.** `TestStepsThatTheirRoutingKeyHasTurnedAwayNeverRun` and `TestARefusalThatFormat8CannotStoreIsNotFinal` in `internal/command`.
- **Cost.** One row for such a refusal, which has 8 bytes of a hash of its steps and outlasts an erasure. One more lookup for an ID that its slot has used with other steps. At format 8 the Go client gives `ErrInvalid` in place of `ErrIDReused`.
