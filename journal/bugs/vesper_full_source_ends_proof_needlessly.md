# A plain import refuses a Redis that was nearly full, and evicted nothing

Script: `vesper_full_source_ends_proof_needlessly`. **Fixed.** [A fix](thorn_full_source_policy_is_forgotten.md) caused it; that one's bug was a false success with wallets missing.

- **Found by** that fix's tester, in three runs of three.
- **How it showed.** A run stopped at a nearly full Redis. Its `maxmemory` was raised, one key expired, and the next run asked for `--same-source`.
- **Cause.** A plain import's failed look keeps nothing of what it saw, so any full Redis ends the proof.
- **Fix.** [The proof is gone,](../import-runs.md) and a source that may evict is refused. A run that is refused records nothing.
- **Test.** `TestAnExpiryStopsNoPlainImport` in `internal/tools/importer`.
