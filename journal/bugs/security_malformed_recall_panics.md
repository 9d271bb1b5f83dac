# One malformed byte from an admin panicked the head

Script: `security_malformed_recall_panics`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on security.
- **How it showed.** A restore's recall had a parcel of one byte. Another byte made the head loop, and take all memory.
- **Cause.** `unpackWords` trusted its input. So did the unpacking of an outcome, and a restore's rows were checked only for their framing.
- **Fix.** Parcels and outcomes are checked. Restored keys, members, deadlines and receipts must be long enough for their layout. Their contents, and the rows about the chain itself, are still taken on the admin's word.
- **Test.** `TestAMalformedParcelOrOutcomeIsAnError` and `TestRowsThatAreTooShortAreNotValid` in `internal/command`.
- **Cost.** None.
