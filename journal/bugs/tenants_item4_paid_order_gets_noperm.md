# The repeat of a paid order got NOPERM

Scripts: `tenants_item4_paid_order_gets_noperm`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on tenants.
- **How it showed.** A shop paid with a script, was then given rules that allow all of it, and got `NOPERM` for the repeat.
- **Cause.** A script may use keys that it does not name, so its reply was hidden from any user with fewer keys than the first. The error for that means "not applied".
- **Fix.** The receipt says whether the scripts kept to the keys that they named, and if so the repeat gets its reply: [repeats.md](../repeats.md). If not, or for a receipt of `07516e4a`, it gets `IDEXPIRED`, which means "perhaps earlier".
  `OUTCOME` names no steps, so it still gets `NOPERM`. So does a user who may no longer send the steps. Both are marked as for this attempt only.
- **Test.** `TestNoMishapMakesAPaidOrderLookUnpaid` in `internal/server`, and `TestTenantsThatShareATagHaveTheirOwnRequestIDs`.
- **Cost.** None beyond that of the fingerprint.
