# Which replica a client reads from

## The decision

The Go client and `picket bench --read-from near` share `internal/net/near`. A client reads from its own zone, from a few nodes that it ranks at random, and leaves one that is slow or dead.
It sends each read on a connection that never waits (`PICKET NOWAIT`), and those that are turned away on a second.

## The problem

Two thirds of the monthly bill was traffic between zones. Clients that talked to every node got 23 to 43% of linear growth, since fewer requests share a packet.
And replies keep their order, so the 6 to 8% of reads that are dirty at the peak (measured, with 2 ms between machines) made most of the others wait for the tail too.

## Keeping clean reads from waiting

| Option | |
|---|---|
| Replies in any order | A large reply still blocks the wire. The client would need its own protocol code, in place of rueidis. Not built |
| The client guesses which keys are busy | It cannot know what others write. Not built |
| The node says so, and the client asks again elsewhere (**kept**) | Twenty lines in the server, and any client can use it. It covers large reads, cache misses and stale routes too. A dirty read costs one more trip between client and node |

Measured at the peak with 1 ms between nodes, in three runs: the median read took 1.4 to 1.7 ms, against 1.2 to 1.3 from the tail alone, and 3.5 to 3.8 for a stock client.
That median includes the dirty reads. It cost the nodes no CPU: 49,000 to 50,000 operations a CPU second against 48,000.

## Choosing nodes (reasoned)

- **Each client ranks the nodes at random,** takes the first eight, and adds a member of each chain that those lack. Many clients thus load the nodes evenly with no coordination.
  Placement scatters each node's chains over all the others, for the sake of quick repair, so a client in a zone ends up with nearly all of that zone: a third of the cluster.
- **Health comes from timing real reads.** A first draft probed each node four times a second. A thousand game servers would have made that a fifth of the peak.
  Only a node that is set aside is probed.
- **A node is judged against the others,** by its quickest reply in 200 ms, twice running. One hiccup, or a cluster that is slow all over, moves no reads out of their zone.

## Forwarded reads

A node outside a chain chose a member by the client's connection number, and found out again for each read that the member was silent.
Now the links remember it, try such a node again in the background, and hand back a silent link's reads after 0.6 s. The link itself stays, since it may be in the middle of a large reply.
