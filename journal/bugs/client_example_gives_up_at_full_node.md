# The TypeScript example gave a purchase up at a node with too many clients

Scripts: none. **Fixed.**

- **Found by** reading the code.
- **How it showed.** In a test. The example threw `ERR max number of clients reached` as if the request were wrong, though an earlier attempt may have been applied.
- **Cause.** The error answers a connection's first command, and ioredis hands it to the queued ones. Only its own `CLIENT SETINFO` swallows it, which is not first with a password, and which earlier releases do not send.
- **Fix.** The example retries. The one in Python did already, since redis-py calls this a `ConnectionError`.
- **Test.** `TestExamplesWaitForANodeWithTooManyClients` in `test`.
- **Cost.** None.
