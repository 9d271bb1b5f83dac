# A chain with two live members waits for the arbiters, though every manager runs

Script: `known_arbiters_away`. **Fixed,** from format 8 on.

- **Found by** the project's own documents, and then shown by independent testing of `283f004`.
- **How it showed.** Seven nodes of twelve lost power. A chain with all its data served nothing, and status said that it would go on once every manager answered, as they all did.
- **Cause.** With nine or more witnesses, a takeover must first bar most of them (V7), and the managers are no arbiters.
- **Fix.** The managers are now arbiters in every cluster, so all of them can let a takeover go on. To keep reads through an outage of every manager, all but two of nine or more witnesses
  may give a lease by themselves. A takeover by the managers therefore needs three witnesses too, in place of half.
  With fewer than three it must still wait. In one history the other witnesses and three members are dead. In the other they are cut off, take the managers for dead, and go on serving reads.
  The managers' side hears the same in both. Status names `picket node lost`, and no longer says that it waits for managers that answer.
- **Test.** The last stories of `internal/plan/testdata/takeover` and of the arbiters in `internal/chain/testdata`, and a mutant in the simulator.
- **Cost.** Format 8. While no manager at all answers, a chain with silent members needs all but two witnesses to serve reads, where most were enough. No rule can have both, by the same two histories. Nodes of a large cluster now ask the managers too while a mate is silent; that load was not measured.
