# A write that was over a limit ran again and again beside steady expiry

Script: `economy_overworked_write_spins`. **Fixed.**

- **Found by** independent testing of the fix of `redis_expiry_reorders_pipeline`.
- **How it showed.** An EXEC visited over a million members, and named a hash of which a field ran out each millisecond. It had no answer, and the chain's other writes waited behind each run.
- **Cause.** The fixes of `known_due_fields` and `redis_expiry_reorders_pipeline` blamed any deletion for the excess, and started the write again with no bound. No release had this.
- **Fix.** A request is put off for that once. The next time its error stands.
- **Test.** `TestARequestOverItsLimitIsPutOffOnlyOnce` in `internal/command`.
- **Cost.** Such a request runs twice before it is refused.
