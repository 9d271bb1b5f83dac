# A lost packet

**Decision.** Every socket asks the kernel for a shorter least timeout: 5 ms among servers, and 50 ms with anyone else. Where the kernel has no such option, a link between nodes follows an
unacknowledged write with an empty frame. The Go client sends a PING behind a late request on any kernel.

## The problem

A node that lost 1% of its packets made 5 to 11% of a cell's writes late, by about 200 ms. TCP mends a loss at once if a later packet arrives. A last packet has none behind it,
and waits for the least timeout. `net.ipv4.tcp_rto_min_us=5000` cured that, but it is a setting of the whole machine.

## What one socket can do

One message of 300 bytes a millisecond for 12 s, on loopback in a namespace that dropped 1% of all packets. The kernel ticks every 4 ms.

| | Needs | Messages held up | Their median, ms | Over 100 ms |
|---|---|--:|--:|--:|
| Nothing | | 37 | 207 | 37 |
| `TCP_THIN_LINEAR_TIMEOUTS` | | 41 | 206 | 41 |
| `TCP_RTO_MIN_US` of 5 ms | Linux 6.15 | 99 | 14.5 | 0 |
| Nine more bytes after 2 ms, and again at doubling times | A message that means nothing | 95 | 2.2 | 3 |

The last two sent more messages in the time. A route's `rto_min` and BPF need privileges. An urgent byte would be a nudge below TLS, but a second one puts the first into the stream (reasoned).

**Why not 5 ms everywhere.** A receiver may hold its acknowledgement back for 40 ms, unless its own socket has the option. A stock client would be sent most last replies twice (reasoned). So its socket gets 50 ms.

**Why not nudges everywhere.** They need a timer for each link, and miss some losses. So links use them only where the option is refused, after 6 ms, and only if the kernel still awaits an acknowledgement.
An empty frame is one that the last release reads too. The Go client has a timer for each request anyway, and its PING also draws a reply behind a lost reply, which no option on its own side could mend.

## Measured

Nine nodes, three managers and `picket bench` on three shared cores, at 10,000 operations a second. An old kernel was imitated by asking for an option that does not exist.

| One node loses 1% of its packets to other servers for 6 s, one run each | Slowest write, ms | Writes over 25 ms |
|---|--:|--:|
| Neither change | 41 | 0.28% |
| Nudges alone | 216 | 0.87% |
| The short timeout | 22 | 0 |

**These runs do not show that nudges help.** We expected the first row to have many waits of 200 ms. But in a star each link carries something in every round, which mends most losses already,
and the rest are too rare for runs this short. Nudges are for a quieter cluster, and rest on the first table alone.

With the clients' packets lost too, the slowest write took 260 ms and 0.42% were late. That led to the 50 ms on all other sockets, which has been timed only with the Go client.

The Go client's figures are in [late-replies.md](late-replies.md). In calm, servers with the short timeout sent 0 packets of 72,015 again, against 4 of 73,384 without it.

A second person tried a quiet cluster: five nodes, 80 writes a second at most, and 2% of all packets between nodes lost for 10 s.

| One run each | e1856781 | Nudges alone | The short timeout |
|---|--:|--:|--:|
| Writes over 150 ms, sent to their heads | 15 of 687 | 8 of 747 | 0 of 764 |
| ... sent to any node | 23 of 607 | 23 of 655 | 0 of 698 |
| Packets that M6 counts as lost, in the first row | 1.66% | 1.55% | 1.66% |

So nudges mend about half of the long waits at best. The short timeout neither hides losses from M6 nor invents any: with none, also amid a roll, every packet that was sent again was reported as a duplicate.
`TestRealPacketLoss` had failed once on an overloaded host, by releasing the lossy node early. It passed four times since, three of them at a load of 200. The likely cause is older (reasoned): M6 ignores the losses of peers that are themselves in trouble.

## What stands in the way

- A stock client's lost request waits 200 ms, since that is its own socket.
- On old kernels, forwarded requests and the managers' streams get no nudge, and a lost SYN takes a second on any.
