# A chain with two live members waits for the arbiters, though every manager runs

Script: `known_arbiters_away`. **Partly fixed.** The rest is a [limit](../../docs/use/promises.md#limits).

[Notices](../notices.md) have since undone the fix below: the managers are no arbiters, and a takeover needs most witnesses. So the first script, with seven nodes of twelve dead, fails again.

- **Found by** the project's own documents, and then shown by independent testing of `283f004`.
- **How it showed.** Seven nodes of twelve lost power. A chain with all its data served nothing, and status said that it would go on once every manager answered, as they all did.
- **Cause.** With nine or more witnesses, a takeover must first bar most of them (V7), and the managers are no arbiters.
- **Fix.** From format 8 on, every manager and five witnesses are enough for a takeover, or six of more than twelve. The managers are then arbiters too, and a lease with no manager needs all but four witnesses, or five.
  With fewer it still waits. In one history the other witnesses and three members are dead. In the other they are cut off, take the managers for dead, and go on serving reads, as they are meant to.
  The managers' side hears the same in both, so each witness that a takeover does without is one that those reads need. We first let three do. `drill takeover` then failed, since six witnesses of ten must keep a chain reading.
  We then let five do everywhere, and testing (`core_zone_and_managers_stop_reads`) showed that one zone of three, lost with every manager, stopped the reads of fifteen nodes.
  Status names `picket node lost`, and no longer says that it waits for managers that answer.
- **Weighed again: a manager in every lease.** `Alone` of 0 already says that, so it needs no format, and all managers could then bar a chain by themselves. It was not built. A chain with one dead member would stop reading
  whenever no manager runs, which `drill takeover` forbids. That outage is likelier than the loss of two thirds of the witnesses, and no command ends it.
- **Built, and taken out.** Every view named the managers, with `Alone` of 0. In one run each, the script then held, and its mirror image broke: with every manager and four nodes of twelve dead,
  two of them members, reads got `UNAVAILABLE`, where today they go on. The two are the sides of one partition, so no rule serves both.
  Letting a lease with no manager lack just one mate would spare `drill takeover`, by reasoning, but not that mirror image, which is the loss of one zone with the managers.
  `TestL5AZoneOfWitnessesMayGoWithEveryManager` passed all along, since it skips an `Alone` of 0.
- **Test.** The last stories of `internal/protocol/plan/testdata/takeover` and of `internal/protocol/chain/testdata/arbiters`, `TestL5AZoneOfWitnessesMayGoWithEveryManager` and `TestAChainThatWaitsForNodesNamesTheCommandThatEndsIt`. `test/known/known_arbiters_away.py` shows what is left.
- **Cost.** Format 8. With more than ten witnesses, and no manager at all, a chain with silent members needs 7 of 11, 8 of 12 or 13, 9 of 14 or 10 of 15 witnesses to serve reads, where most were enough. That is outside promise 4, and ends with the outage, where the wait stopped writes too and needed an operator. Its nodes also ask the managers while a mate is silent; that load was not measured.
