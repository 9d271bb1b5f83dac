# `safe` beside an idle writer

Scripts: `movein_k14_safe_beside_idle_writer`. **Open.**

- **Found by** independent testing of `07516e4a`, in its part on moving in and out.
- **How it showed.** A server that kept its rights made a sale in Redis after the import had exited with 0.
- **Cause.** Up to the exit, a writer that will write again and one that will not have sent the same bytes. It need not even be connected.
- **Fix.** None that only reads. `CLIENT LIST` with `ACL DRYRUN` was rejected (reasoned): it needs an administrator's rights, misses a writer that connects later, and cannot tell the operator's connection from the shop's. The manual's second step takes the rights away.
- **Test.** `test/known/movein_k14_safe_beside_idle_writer.py`, which is expected to fail. It holds with that step.
- **Cost.** None.
