# `picket verify` exited with 0 while a replica was away

No script. **Fixed.**

- **Found by** reading the code.
- **How it showed.** It said that every chain's replicas were equal, even of a chain with one member left.
- **Cause.** It compared the members of the view, from which the absent node had been removed.
- **Fix.** It waits up to 15 s for short chains, compares those that are whole by then, names the rest, and exits with 3.
- **Test.** `TestVerifyOwnsUpToAReplicaThatIsAway` in `internal/tools/backup`.
- **Cost.** That wait, and a new exit code.
