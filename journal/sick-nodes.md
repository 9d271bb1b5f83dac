# Sick nodes

**The decision.** The leader judges each node once, against its peers: by their complaints and by the kernel's count of lost packets. Only the word of a peer whose own links are
mostly good counts, and at most a fifth of the machines are out at a time ([M6](../docs/design/protocol-managers.md#the-manager)). [Loss and the bound](#loss-and-when-everything-is-bad) came later,
and so did [telling busy from sick](#busy-is-not-sick).

**The problem.** The planner knew what to do about the dead, but not about a node that half works. Each chain judged its own members, and forgot
a silence as soon as it was over. We wrote the drills `stutter`, `lossy` and `cut-link` first, and all three failed. No answer was wrong.

## What we measured

One run each, of a minute (40 s for the cut), on a 32-core machine that other work kept at a load of 25 to 190. The drills have 64 chains.

| Fault | | Views, and the most of one chain | Removals of healthy members | Of the sick node | Status |
|---|---|--:|--:|--:|---|
| Frozen for 1.5 s in every 4 | before | 3,025, 90 | 0 | 960 | all is well |
| | after | 64, 1 | 0 | 64 | names it |
| 15% loss, modelled | before | 149, 26 | 43 | 64 | a replacement is overdue |
| | after | 64, 1 | 0 | 64 | names it |
| 15% loss, real, 100 chains | before | 1,786, 42 | 283 | 692 | a member has failed |
| | after | 100, 1 | 0 | 100 | names it |
| 10% loss, real, 400 chains | after | 400, 1 | 0 | 400 | names it |
| One link of seven nodes cut | before | 113, 4 | 10 of one end | 21 of the other | all is well |
| | after | 104, 4 | 0 | 46 of one end | names both |

For real loss, one node ran in a network namespace of its own, and nftables dropped packets at random in both directions. It was quarantined 3.5 and 4 s after the loss began.
The model is harsher on a busy connection than real TCP, which can resend without waiting for a timeout. That is probably why the old code kept the node out for longer under it.
After the cut, chains were short for 4.5 s instead of 10.0. The median write took 3.2 ms once the lossy node was out, and 4.4 ms before it fell sick.
After a SIGKILL or a SIGSTOP, writes to 30 keys resumed in 0.9 to 1.05 s, before the change and after it (two runs of each). That is the lease (L3).
`overload` passed before the change too, also with 400 chains, so we kept it and added no other.

## Why one chain cannot tell (reasoned)

An ask and its answer use one connection each way. When either stalls, both ends call each other silent, and no evidence at that instant says which end is at fault.
A lossy node differs from its peers in one way only: over a few seconds, *all* of its links stall, and only one of each of theirs does. So the evidence has to be gathered across chains and over time.

Two losses in a row of one packet stall it for 0.6 s, which is silence. Three take 1.4 s, and four take 3 s. If a lone silence must last two seconds before it costs anyone a place,
then at 15% loss some 40 short ones, spread over all the node's links, are to be expected for each that is long enough to mislead us.

## What we took from others

- From memberlist's Lifeguard: a suspicion that others confirm is acted on sooner than a lone one, and a node that is doing badly itself should not be believed about others.
  There each node scales its own timeouts. We have a leader that hears everyone, so it discounts the word of whoever is accused by most of its peers.
- From CockroachDB's store liveness: health belongs to a pair of stores, and not to each of the ranges that they share. We kept the promises in the chains, where their proof is, and only add up the reports.

## Options (reasoned, and not built)

- **A longer silence.** It would have to exceed 3 s, and a death may cost only 1.5.
- **Heartbeats between nodes,** to try a node that is in no chain. That is a second detector, which could disagree with the first. A learner already asks every member eight times a lease,
  so a quarantined node simply stays a learner. That also keeps its copies level, and its disk at work.
- **Deciding everything by node.** In a partition the side to keep differs from chain to chain, and V2 binds each chain separately. So M2 still chooses the survivors when several fail at once.
- **Keeping a cut link's end in the chains that lack the other end.** That saves some copying, but every later placement would have to know which pairs cannot share a chain.

The rule that came out is [M6](../docs/design/protocol-managers.md#the-manager). It replaced the chains' own lists of slow members, their strikes, and the special case for a member that blames everyone.

## What went wrong on the way

- **The stutterer got back once,** with a term of 3 s and only 2.5 s between its freezes. The likely cause is that its first word on waking was a heartbeat, sent before the node had counted its stall.
  The leader now also takes a gap in the reports for a stall.
- **`partition` failed.** It waits for the map to stand still, and the map did stand still while a node served its term. The moves that followed the release were then blamed on the next cut.
  The time served was known only to the leader, so each election would also have begun the term again. It is now stored once a lease, which mends both.
- **The simulator hung.** Two spares that could not hear a member were swapped for each other without end, in one round, since each came back with its old complaint. A learner now gets three leases first.
- **`TestSeeds` missed its rarest state** in its 400 seeds, although 24 of 3,000 reached it, against 26 before the change. A second sample after a miss was tried, and taken back as more lenient.
- **The first draft never let go** of a node that was not steady. On a noisy network that would lose one node after another (reasoned), so a stay now ends after a hundred terms.

## The price, and what is left

- A single stall of over half a lease keeps a node out for three leases more than it did. A cut link stops its chains for two leases, where it took 0.65.
- While half of a node's peers are short of CPU, it is not quarantined for lateness as long as it reports.
- A node that was out of touch with the managers until its chains were full again follows none. It then shows only that it does not stall, and bad links earn it the next strike once it is back.
- A node that is released after spares have taken its places drops its copies, and is filled again by balancing.
- Nodes are judged, and machines are not.

## Loss, and when everything is bad

**The problem, measured on `622ca45`.** Silence is a poor sign of loss. At 10% a real link seldom stalls for half a lease, so a lossy server was never removed, though p99 went from 20 ms to 320.
And with loss on every link the stalls that did happen convicted whoever had the most by chance. Each verdict left fewer peers, so the next needed fewer votes.

| Option (reasoned) | Verdict |
|---|---|
| Count late lease answers more finely | Cannot tell loss from a busy CPU, which is the case that must not be punished |
| Report every link's counts, and compare each node with the median | The most exact, but every report would differ from the last, and 2,000 nodes send three a second |
| **Each node names its lossy links, and the leader looks for their common end** | Chosen. A healthy node's report does not change, and the judge treats loss as a third kind of complaint |

Three choices make it work, all reasoned. A retransmission that the other side calls a duplicate is not counted, since a late acknowledgement on a busy machine causes those.
Loss is held against both ends, since a node that only fails to receive sees nothing wrong itself. And it takes less to doubt a peer than to convict a node: a complaint counts
against a node once it has stood for a while and only while it stands, but against its maker's word at once and for ten leases. Otherwise the first node to report a general loss, or the last, would stand out.

**Measured** with nftables dropping packets in a network namespace: 100 chains under `picket dev --traffic`, 45 s, one run each, old and new side by side on a machine at a load of 70 to 95.

| | | Named after | Most quarantined | Chains' time on three copies or fewer | Views |
|---|---|--:|--:|--:|--:|
| 5% of one node's packets, of six nodes | `622ca45` | never | 0 | 0 | 0 |
| | now | 7.1 s, and it stayed out | 1 | 0 | 190 |
| 10% on every link between eight nodes | `622ca45` | | 6 | 56% | 2,009 |
| | now | | 0 | 0.4% | 319 |

With 5% lost only on the way to the node, `TestRealPacketLoss` named it after 5.7 s. The 319 views are M2's, which still removes a member that most of a chain finds silent.
An idle cluster has only its lease messages to count, and there it took 9.7 s. Under `picket bench` at 20,000 operations a second (8 s, one run each, on a noisy machine), the p99 of reads and of writes was
1.5 and 6 ms before the loss. With 5% lost it was 617 and 2,421 ms on `622ca45`, and is now 4 and 16 ms, a few seconds after the node is out.

**What is left.** The judge is no shorter than it was: the rule for a lone cut link stays, since nothing else gives up the same end in every chain.
The bound costs a second sick node its quarantine in a cluster of five machines. The stall of 135 machines' network has been played only as a scenario of the planner.

## Busy is not sick

**The problem, measured on real machines.** Seven nodes of 135 were quarantined as slow during a bulk load, and two as they loaded their keys after a power cut. Of five machines, one had a quarter of its time stolen,
and five of the seven quarantines fell on its peers, for their link to it.

**Comparing a node's delays with its peers' cannot mend that** (reasoned). A load that runs flat out goes as fast as its slowest node, so that one has the queue and the others look well.
The rule against peers was already there, and this is the case in which it is wrong. Nor does the work done tell: a disk that has turned slow still takes the same bytes, in larger groups.

So we took a rule out, and made the other patient.

- **A slow link is no longer a fault.** Only a cut one must cost somebody a place, since its chains stand still. A slow node has to be found slow by most of its peers.
- **Slowness must last in proportion to what a mistake costs:** a lease where replicas are small, ten where they are not, and sixty if the node is short of CPU or loading.
  We did not excuse such a node altogether, since a starved machine would then hold its chains up for good.

**Measured,** one run each: five nodes under a bulk load for 40 s, with one stopped for 150 to 350 ms at a time, about half of the time. `89e0f57` quarantined it for its links to two peers, in 100 views. Now nothing changes.
That run did not blame a healthy peer. `testdata/slow` has the case that does, where `89e0f57` removed the same node five times in a minute. Whether ten leases outlast the spells of a bulk load on 135 machines has not been measured.

Loss was tried again with nftables, on eight nodes with 100 chains and 10,000 operations a second, one run:

| | Named after | Most quarantined | Chains' time on three copies or fewer | Views |
|---|--:|--:|--:|--:|
| 5% of one node's packets, for 40 s | 6.5 s, and it stayed out | 1 | 0 | 144 |
| 10% on every link, for 45 s | | 0 | 0.4% | 272 |

The p99 of reads and of writes was 4 and 13 ms before the loss, and 2.5 to 5.4 and 7 to 21 ms in the seconds that we sampled once the node was out. It was released 9 s after the loss ended.
