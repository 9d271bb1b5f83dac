# One legal TRANSFER stopped its chain for good

Script: `economy_payout_spins`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on economy.
- **How it showed.** A settlement came just after many fields had run out in a hash that it named. Every head then hung.
- **Cause.** Clearing those fields filled the entry, so the payout failed under every name, and tried names without end.
- **Fix.** Expiry has an allowance of its own, and counts toward no limit of the request. What goes beside its key is exempt from the limit, so only a key that exists can turn it away.
- **Test.** `TestASettlementEndsBesideMuchExpiry` in `internal/command`.
- **Cost.** An entry may have 1 MiB of expiry beside a request's 8 MiB.
