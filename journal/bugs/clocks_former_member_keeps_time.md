# A former member kept its chain's old time

**Fixed.**

- **Found by** aimed testing of `f1a3a4a`, on real processes.
- **How it showed.** A node left a chain and kept running while the clocks were corrected, or drifted. On its return it deleted 100 of 100 valid rentals, or had the chain refuse lifetimes again. One that left during a doubt kept status's alarm up for good.
- **Cause.** Each replica judged the clocks for itself, and stays in its process after it has left its chain.
- **Fix.** [One clock for each node](../time-of-day.md), which keeps nothing while the node is in no chain.
- **Test.** The story "a former member keeps no time" in `internal/protocol/chain/testdata/expiry`, and the simulator's story of the time of day, with the mutant "E1 a node in no chain keeps no time".
