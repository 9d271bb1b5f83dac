# Checking real processes

**Where to put faults.** Packet filters and FUSE need root, and a proxy for each pair of processes cannot tell who
dialled. Every connection has a dialler that knows both ends, so a wrapper around `Dial` cuts either direction.
A process takes its orders from a socket and acknowledges them. A polled file was the first idea, but the moment
must know that a link is held *now*.

**A model that Porcupine can finish.** Its search is exponential in the ops that overlap, and a failover leaves many
open for seconds. Three things keep it small, all reasoned beforehand:
- All attempts at one request ID are one op, and the probes retry until they have its reply.
- Amounts are random up to 2^40, so a balance never recurs and each reply fits in one place only.
- For the same reason, only the first read of a balance to return and the last to be called need checking.

The 636,000 requests of one `moment` are then checked in a few seconds.

That was not enough for two machines' records, merged with `--clock-error 100ms`. Every op is then 200 ms longer, dozens of refusals and reads
overlap on a hot account, and Porcupine tries their subsets: it did not pass 8 chains of 400. A script that followed the balances
passed all 400, but it would have been a second checker to trust. So the order that the balances fix is now a constraint on Porcupine's model
([`turns.go`](../internal/lab/history/turns.go)). A constraint can only remove orders, so a mistake in it could fail a good record and never pass a bad one.
Those 583,000 requests now pass in 6 s, and on 3,000 short random histories, good and bad, the verdict is that of Porcupine unaided.
The order ends at a write that never got a reply and whose balance nobody saw, if a later write built on it. From there Porcupine searches as before.

**The half-told state** was first reached by cutting the links between the told and the untold nodes, for 30 to 60 ms.
Whole chains share those links. On a busy machine the cut once lasted 572 ms, and the drill itself gave them errors.
Now a node can be made deaf to some chains only, so the split lasts a whole lease and touches nothing else.
My first script killed the node and held the managers back a quarter of a lease later, "before anyone notices".
Then a refused connection came to count as silence at once, and the views were out before the hold. The drill failed
with "0 chains were half told", which is what that check is for. Now the hold comes first, and a join is kept waiting
by cutting the learner off, so neither depends on timing.

A node that has just rejoined sits late in all its chains (once: 50 heads, 0, 2, 145, and 49 tails). The drill
failed for want of second places, and now draws its victim from the nodes that hold every place.

**Two cores.** With 400 chains and 1,000 store operations a second, two cores of a busy machine were saturated:
whole chains gave errors and repairs took minutes. `make test` uses 128 chains, of which about 80 are half told, and 200 a second.
