# The TypeScript package could say that an applied request had applied nothing

**Fixed.** No release had it.

- **Found by** reading ioredis's source, and then shown with mock nodes, under ioredis 5.8.2 and 6.2.0.
- **Cause.** When a connection breaks before the reply, ioredis queues the request for another node. If that node refuses the login or the greeting, ioredis
  fails the request with that reply. The package had counted one copy and one reply, so it said `Denied`, or `Unavailable` for a node with too many clients.
  A change of password does both: it ends the connections, and refuses the next.
- **Mend.** An error is a copy's reply only if ioredis names this command in it.
- **Test.** `TestPackagesJudgeEachReply`, with "lock out".
- **A second reader** ran 400 seeded TXNs against three mock nodes, under ioredis 5.8.2. Those hung up, fell silent, refused later logins, or answered with six errors, and the client's options for pipelining, queueing,
  redirects and `reconnectOnError` varied. All 285 with an unanswered copy ended in `InDoubt`. With the mend taken out, 36 did not.
