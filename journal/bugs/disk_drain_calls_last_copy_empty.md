# A drain called a node empty that had the only good copy of a key

Script: `disk_drain_calls_last_copy_empty`. **Fixed.**

- **Found by** independent testing of `135d90c`, which caused it.
- **How it showed.** One member was down, and a bad block took a wallet from the other. `picket node drain` said that the first was empty. Its disk was given up, and the wallet was lost.
- **Cause.** The command waited only until every chain was whole without the node. A chain is now copied without the keys that its members have lost.
- **Fix.** It also waits while any other node reports damage, and says so. All must have been well for 2 s, since a report takes a second, and the last copy may be what meets the damage.
  Damage that no node has met yet cannot be waited for. A member that is not reporting hides none: it asks its head, which then is short too or mends it, and the command waits until every head reports.
- **Test.** `TestADrainDoesNotEndWhileAnotherNodeHasDamage` in `cmd/picket`.
- **Cost.** The command takes 2 s more. While something has no good copy anywhere it does not return, though the replicas move.
