# The horizon stood still while heads kept changing

Script: `lead_horizon_stands_still`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on lead.
- **How it showed.** With a new head every few seconds, an ID far past its retention was still taken.
- **Cause.** A head gets credit only for its own time, and made its first real raise a whole period after it began.
- **Fix.** A head that finds the horizon more than two periods behind raises it after a quarter of a lease, and doubles the wait from there.
- **Test.** `TestTheHorizonKeepsUpWhileHeadsKeepChanging` in `internal/protocol/duty`.
- **Cost.** About ten more entries for such a head.
