# A follower forgot the evictions of a Redis that was too full to read

Scripts: `otter_full_source_hides_evictions`, `otter_plain_refusal_is_forgotten`. **Fixed.** Both are in `a864a0e2`, and neither script reaches a verdict on `07516e4a`.

- **Found by** the tester of the fix that [records a sign of loss at once](hasp_move_met_in_read_is_forgotten.md), which had missed two places.
- **How it showed.** A master evicted wallets while the follower waited for it to have room. It then died, or its statistics were reset. The follower deleted about 980 of 1,000 wallets, and exited with 0.
  A plain import that had refused a source took its heir at the next run, and lacked 3,600 of 8,000.
- **Cause.** A look gave up on a full master before it had noted that one's count of evictions. A plain import's refusal wrote nothing down.
- **Fix.** The look notes the count from the `INFO` that it already has, and goes on to the other masters. The refusal is recorded. To end the proof whenever a Redis is nearly full would have refused many that evicted nothing.
- **It missed** [two more cases, and caused a third](thorn_full_source_policy_is_forgotten.md).
- **Test.** `TestALookAtAFullMasterRecordsItsEvictions` and `TestAPlainImportsRefusalOutlastsAFailover`, which failed before the fix. Both scripts hold, with and without `--control`.
- **Cost.** A look at a full cluster asks each master for its `INFO`, and not only the first.
