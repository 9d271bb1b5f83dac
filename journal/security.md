# Two roles in certificates, and passwords for clients

**Problem.** No stranger may forge a view, a promise or an entry. "Signed by our CA" is not enough, because
operators and monitors hold such certificates too, and a company's CA signs much else.

**Options** (reasoned).

1. *Any certificate of the CA gets in.* A laptop with an admin certificate could then send entries.
2. *A role each for nodes, managers and admins.* It looks tighter, but rule V3 lets any node pass a view on, and
   views are not signed. A stolen node key forges views whatever its role. Signing views would still leave
   entries and promises, which that node may send by right.
3. *Servers and admins.* Chosen: it is the line that the protocol can hold. `transport.TLS` admits only servers
   unless a port asks for wider access, so a new port starts closed.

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

## Logging in

**Problem.** Wrong passwords queued without limit for one slow hash at a time, each holding a connection slot. And a password that
had been seen before skipped the queue, so a guesser could read a short silence as a no. Tests showed both: a client was refused for want
of a slot, and the right password was confirmed when 1 of 12 earlier guesses had been hashed.

**Options** (reasoned).

1. *Delay or hang up after a wrong password.* The guesser does not wait for the answer, and opens another connection.
2. *Hash every login.* A pool of 1,000 connections would take minutes to open.
3. *Lock a user out after some failures.* Then anybody can lock the shop out.
4. *One queue for right and wrong alike.* It stops fast guessing, but every login waits behind all the guesses.
5. *A queue for each host, in front of one for the node, and a cache of each host's verdicts.* Chosen. A host's repeats cost nothing, right or
   wrong, and only a new guess pays. A guesser and a back end that share an address cannot be told apart, and wait together.

Slots are a separate matter, since a stranger who sends nothing holds one too. A quota for connections that have not logged in would
just be a smaller thing to fill. So a full node closes the oldest of them instead.

## The limits on strangers

These hold until a client has logged in. Going over one closes the connection.

| | At most |
|---|---|
| The time to log in | 30 s |
| A TLS handshake | about 20 KiB |
| A request | 4 KiB |
| Replies that the socket has no room for | 8 KiB |

An HTTP request, such as a web page can send, closes the connection before its body can be taken for commands.

A node checks one password at a time, with 600,000 rounds of PBKDF2-SHA256. So guessing costs it at most one core, and
all guessers together get about ten tries a second. Hosts take turns. A login, right or wrong, waits up to 5 s behind its
own host's logins and as long again behind other hosts', and then gets `UNAVAILABLE`.

A name and password that a host has sent before need no hash, and do not wait for other hosts. So a back end connects at
full speed during an attack from elsewhere, and retrying an outdated password delays nobody.

These hold for HTTP callers on every admin port, and on a manager's first port.

| | At most |
|---|---|
| A request's headers | 8 KiB, within 5 s |
| Its body | 64 KiB, within 10 s |
| Reading the reply | 2 minutes, plus the length of a profile |
| Connections, besides nodes' sessions | 256, or 4,096 on a manager's first port. One more closes the longest idle, so health checks still get in |

A manager's Raft port keeps at most 1,024 unidentified callers, each for 5 s, and closes the oldest first.
