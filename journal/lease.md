# The lease, and noticing a death

When a member dies, its chain can take no write until the others' promises to it have run out (L3). So the lease *is* the
failover time, and the detector has to have the next view out before the survivors' own leases lapse, or their reads stop too.

**One second, asked for eight times, silent after four unanswered asks.** That leaves a third of a lease for the manager,
whose round takes 15 to 45 ms (measured). The first design's 2 s could not meet 1.5 s. Half a second was run too: writes came back after 0.5 s at peak, and nobody was removed in two minutes. But pauses of a
second are common on [real networks](scaling.md), and already remove members at this length. Until [pairs](pair-leases.md), asks were
most of an idle node's CPU, 6% of a core with 400 replicas (measured), and `picket dev` was already near its budget of half a
core. And the slowest stalls seen at peak, 100 to 200 ms on a crowded host, should stay well clear of the 500 ms that counts as silence.

**The survivors' reads stopped anyway.** With a node killed under pipelined load, reads on the other four fell to a fifth
for 0.9 s, with no errors (measured). They still had their leases. But a read of a key that was being written waited for the next
view to open, and replies keep their order, so one such read stalled its whole connection. Three changes:

1. **A refused connection counts as silence at once.** Heads then hold new writes instead of logging them, so few keys get
   dirty. It is only evidence. Treating it as a hand-back would make failover instant, but a firewall can refuse a
   connection to a node that is alive and serving, so that was rejected.
2. **A tail that stays the tail answers before the view opens (R2).** It knows that nothing has committed without it.
3. **Where the tail died, nobody can know**: it may have committed the write and be serving it. Such a read is held if it is
   alone, and gets TRYAGAIN after 20 ms if many replies wait behind it.

Afterwards, at 20,000 operations a second, no tenth of a second had fewer than 17,000 reads a second, the slowest read took
22 ms, 57 attempts got TRYAGAIN, and the slowest write took 985 ms (measured, one run). `docs/run/speed.md` at `b028ebb` has the
same at peak. A node that is *paused* refuses nothing, so there the first half second of stalls remains.

**An idle link was slow to be refused.** It took one beat to provoke a reset, a second to meet it, and a third to dial: up to 375 ms, in which a head logged writes
that it could have turned away. A link now waits for its connection's end, and dials once more 5 ms later (`fb5e933`). Failover is no quicker, since that waits for the lease (reasoned).
