# After a lost chain's restore, a whole restore into fewer chains forgets fresh request IDs of a chain that was never lost

Scripts: `recover_merge_expires_fresh_ids`. **Fixed,** from format 10.

- **Found by** independent testing of `07516e4a`, in its part `recover`.
- **How it showed.** So does a merge. Promise (docs/run/backup.md): after a restore, "a request ID that the backup knew gets its first
  reply". Promise 5: a repeat gets the first reply, and a UUIDv7 is refused only after request-retention (24 h). Steps: Bob in
  chain 1 buys something with a UUIDv7. Chain 0 is lost and restored, and Bob's repeat still gets its reply. A backup is taken,
  and restored into one chain. The old cluster's chains are merged too. Expected: the repeat gets its first reply in both. What
  comes: IDEXPIRED, for an ID that is ten seconds old. --control: chain 0 is never lost.
- **Cause.** The restore raised the chain's horizon to the present, and `mergeShared` keeps the higher horizon for all slots.
- **Fix.** The restore stores [a time for just the slots that it may have served](../restore-evidence.md#a-horizon-for-each-range), and merges join those lists.
- **Test.** `TestALostChainCostsNoOtherChainItsRequestIDs` in `test`, and `TestALossOfIDsStaysWithItsSlots` in `internal/command`.
- **Cost.** [Format 10](../format-ten.md). A restore below format 10 still raises the horizon.
