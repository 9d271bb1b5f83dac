# A copy of a manager at a freed address stopped serving nodes

Scripts: `identity_clone_on_freed_address`. **Fixed.**

- **Found by** independent testing of the fixes for identity.
- **How it showed.** It had the copy's nodes under the same names, and told the original's that theirs were taken.
- **Cause.** That word was final from any one manager.
- **Fix.** It takes most of the node's `--managers`. A node that has a leader also parts from a manager that has none of the other managers' addresses.
- **Test.** `TestACopyOfAManagerNeitherStopsNorLeadsANode` in `internal/net/control`.
- **Cost.** While most managers are down, a second node of one name is refused but does not exit. A node with no leader cannot tell such a copy from a rebuilt manager.
