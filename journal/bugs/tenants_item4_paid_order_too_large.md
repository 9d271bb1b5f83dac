# The repeat of a paid order in a MULTI was too large

Scripts: `tenants_item4_paid_order_too_large`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on tenants.
- **How it showed.** A TXN of 20 calls was applied in a `MULTI`. Its library grew to 240 KiB, and the repeat got `ERR request exceeds maximum allowed size`.
- **Cause.** Only a TXN by itself was sent on without libraries that do not fit.
- **Fix.** An `EXEC` is too. The head fails all of it, as before, unless each call without code is in a TXN whose ID has been used.
- **Test.** `TestNoMishapMakesAPaidOrderLookUnpaid` in `internal/server`, and `TestAnExecWithANewCallThatHasNoCodeAppliesNothing`.
- **Cost.** A head of `07516e4a` that gets such an `EXEC` from a newer node fails each call, and runs the other commands. Its reply says so.
