# The remedy for one chain's two histories emptied every member of another

Script: `ops_remedy_empties_healthy_chain`. **Fixed.**

- **Found by** independent testing of `4ee9624`, in its part on `ops`.
- **How it showed.** Five nodes returned with later copies of a restored chain. Status said to stop them and move their folders aside. A whole chain had just those five members, and was then lost but for the folders.
- **Cause.** The advice gave up whole folders for one chain's copies, and said nothing of the other chains in them.
- **Fix.** Status and the runbook say to take one node at a time, and to wait until it has rejoined its other chains. Status names any that is a chain's only member. The advice about a lost chain's older copies had the same fault, in status and in `restore --chain`.
  The script emptied all five whatever status said, so it was changed to do as it is told.
- **Test.** `TestARemedyEmptiesNoOtherChain` in `internal/protocol/plan`.
- **Cost.** The halt lasts until the last of those nodes has had its turn.
