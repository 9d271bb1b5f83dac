# The advised second run kept keys that Redis had deleted

Scripts: `carry_advised_rerun_keeps_deleted_keys`. **Fixed.**

- **Found by** a new tester of the fix that made the import [ask for evidence](../following-redis.md#evidence-in-place-of-silence).
- **How it showed.** Coupons were redeemed during a plain import, which failed. The advised run with `--replace` exited with 0, and they were alive in Picket.
- **Cause.** A plain import records no keys, so it cannot tell its own from Picket's, and deletes none.
- **Fix.** The refusal says so, and advises deleting the imported keys first. A plain import still deletes nothing.
- **Test.** `TestTheAdviceAfterAWriteCoversDeletedKeys` in `internal/tools/importer`.
- **Cost.** None.
