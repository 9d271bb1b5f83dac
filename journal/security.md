# Two roles in certificates, and passwords for clients

**Problem.** No stranger may forge a view, a promise or an entry. "Signed by our CA" is not enough, because
operators and monitors hold such certificates too, and a company's CA signs much else.

**Options** (reasoned).

1. *Any certificate of the CA gets in.* A laptop with an admin certificate could then send entries.
2. *A role each for nodes, managers and admins.* It looks tighter, but rule V3 lets any node pass a view on, and
   views are not signed. A stolen node key forges views whatever its role. Signing views would still leave
   entries and promises, which that node may send by right.
3. *Servers and admins.* Chosen: it is the line that the protocol can hold. `transport.TLS` admits only servers
   unless a port asks for guests, so a new port starts closed.

Clients use AUTH and not certificates, because every Redis client can, and a game back end then holds nothing
that the CA signed.

**What TLS costs** (measured at commit 67ab753, and inconclusive). `picket dev` with and without `--tls`, in turn,
under `picket bench --players 2000 --rate 100000 --warmup 3s --duration 10s`. Other work held the 32-core
machine at a load average of 50 to 130.

| Operations per second of server CPU | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Plain | 11,700 | 8,700 | 8,400 |
| TLS and AUTH | 9,000 | 8,000 | 9,000 |

The runs differ more than the two set-ups do. It needs repeating at peak load on a quiet machine.
