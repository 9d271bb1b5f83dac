# A restore into a copy of a cluster changed the original

Scripts: `identity_clone_commands_hit_original`. **Fixed.**

- **Found by** independent testing of the fixes for identity.
- **How it showed.** The copy's managers ran and its nodes did not. `picket restore --tag` rolled a player back in the original.
- **Cause.** The copy's status had the original's addresses, and nodes asked a command only for the cluster's ID.
- **Fix.** A command passes on which managers it has asked, and a node refuses it if they are not its own (I5).
- **Test.** `TestACommandThatMeansACopyIsRefused` in `internal/net/peer`.
- **Cost.** `picket status --json` has a field `marks`.
