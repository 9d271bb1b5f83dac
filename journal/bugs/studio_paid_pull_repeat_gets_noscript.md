# The repeat of a paid pull got NOSCRIPT

Scripts: `studio_paid_pull_repeat_gets_noscript`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on a newcomer's work.
- **How it showed.** A TXN with an `EVALSHA` was applied, its node restarted, and the repeat got `NOSCRIPT`, which the examples raise as final.
- **Cause.** The node needed the source before it sent the request on, and so did the receipt's digest.
- **Fix.** Such a TXN goes to its chain without the source. The receipt has a fingerprint of the steps with the SHA-1 in the source's place: [repeats.md](../repeats.md).
- **Test.** `TestNoMishapMakesAPaidOrderLookUnpaid` in `internal/server`, and `TestAnErasureLeavesNoFingerprintOfAScript` in `internal/command`.
- **Cost.** A TXN with an `EVAL` is hashed twice, and its source once with SHA-1. A receipt with a script has 16 more bytes. A receipt of `07516e4a` has no fingerprint, so its repeat still gets `NOSCRIPT`, for this attempt only.
  In a `MULTI`, a TXN with an unknown script is now queued, and aborts the `EXEC` only if it is new.
