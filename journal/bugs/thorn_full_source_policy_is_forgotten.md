# An import forgot what it had seen of a full Redis, or its own progress

Scripts: `thorn_full_source_policy_is_forgotten`, `thorn_plain_rerun_at_full_source`, `thorn_refusal_wipes_progress`. **Fixed.**

- **Found by** the tester of [the last fix here](otter_full_source_hides_evictions.md), which had missed the first two and caused the third.
- **How it showed.** A follower saw that a full master might evict, and was stopped. The master evicted and died, and the follower then deleted 950 of 1,000 wallets.
  A plain import that met a full master later took its heir, and lacked 6,000 of 8,000. A run that was refused for a wrong address threw the unfinished import's progress away.
- **Cause.** A failed look saved a count of evictions, but not the policy. A plain import gave up before it had opened its folder. The refusal saved a checkpoint that had been reset for the other source.
- **Fix.** A failed look saves that a master may evict. A plain import that meets a full Redis or a sign of loss at its start ends the proof in its folder, and changes nothing else there. So does a refusal.
- **Test.** `TestALookAtAFullMasterRecordsItsPolicy` and `TestAPlainRunThatGivesUpEndsTheProofAndKeepsTheProgress`, seen to fail without the fix. The scripts hold, with and without `--control`.
- **Cost.** After meeting a full Redis, an unfinished plain import needs `--same-source` if that has fewer keys than before, even if none was evicted.
