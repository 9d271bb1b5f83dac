# A new node joined whichever cluster answered first

Scripts: `identity_new_node_joins_stranger`. **Fixed.**

- **Found by** independent testing of the fixes for identity.
- **How it showed.** With one inherited address among its `--managers`, given by name, a third of new nodes joined the other cluster for good.
- **Cause.** The first check went by how addresses were spelled.
- **Fix.** It joins the cluster that most of its managers name. After 1.5 s fewer will do, if none contradicts them. Nor does one manager's word that its name is taken stop it.
- **Test.** `TestANewNodeDoesNotJoinByALeftoverAddress` in `internal/net/control`.
- **Cost.** While most managers are down, a new node joins 1.5 s later.
