# `picket chain trust-ids` was not logged

Scripts: `tenants_trust_ids_not_logged`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on tenants.
- **How it showed.** It removed the guard against paying twice, and no log said so, or by whom.
- **Cause.** A node logged only the requests on a list, to which this one had not been added.
- **Fix.** A node logs every request that is not on a list of questions and later steps.
- **Test.** `TestARequestIsAuditedUnlessItIsExcused` in `internal/tools/backup`.
- **Cost.** None.
