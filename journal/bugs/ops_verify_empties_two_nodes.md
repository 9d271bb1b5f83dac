# Verify advised emptying several nodes at once

Scripts: none. **Fixed.**

- **Found by** a search for the mistake of [ops_remedy_empties_healthy_chain](ops_remedy_empties_healthy_chain.md) elsewhere.
- **How it showed.** With two odd replicas, `picket verify` and status said "Stop n4 and n5, move its data folder aside". With odd ones in several chains, each line named its own. Those nodes may be all that another chain has.
- **Cause.** The advice gave up whole folders for one chain's copies.
- **Fix.** It names one node, and says to take one at a time, and only while every chain is whole.
- **Test.** `TestOddOnesAreEmptiedOneAtATime` in `internal/tools/backup`.
- **Cost.** None.
