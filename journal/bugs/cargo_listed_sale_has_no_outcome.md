# `OUTCOME` could not settle a listed sale with a UUIDv7

Scripts: `cargo_listed_sale_has_no_outcome`. **Fixed** from format 10.

- **Found by** a new tester of the operator's tools.
- **How it showed.** A restore said to settle a pending sale by its `OUTCOME`, which gave `IDEXPIRED` however the sale had ended.
- **Cause.** The restore refuses earlier UUIDv7s, and no outcome was stored or shown for a refused ID. One test stood for two facts: that a receipt may be missing, and that it may have been forgotten.
- **Fix.** Only the horizon keeps a settlement from storing its outcome, and `OUTCOME` from showing a receipt. An ID from before the restore that has no receipt still gets `IDEXPIRED`, as does every repeat.
  Only format 10 keeps a restore's time apart from the horizon, so earlier formats behave as before.
- **Test.** `TestOutcomeTellsHowATransferEndsAfterARestore` in `internal/command`.
- **Cost.** `OUTCOME` of an unused UUIDv7 reads the horizon twice.
