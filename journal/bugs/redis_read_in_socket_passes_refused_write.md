# A read far down a pipeline missed a refused write

Script: `redis_read_in_socket_passes_refused_write`. **Fixed.**

- **Found by** a tester of `74c8987`.
- **How it showed.** In one write of 26 KB, `SET k` got TRYAGAIN and `GET k` the old value.
- **Cause.** The refused keys were forgotten at each read of the socket.
- **Fix.** They are kept if the last read filled the buffer or ended amid a request, up to 256 KiB of them. [A later part](redis_read_passes_refused_write.md) is still served.
- **Cost.** On a busy shared connection, a few more reads of a refused write's key get TRYAGAIN.
- **Since then.** That fix and its cost are gone: a refusal now has [a word that no library sends again](../refusals.md).
- **Test.** `TestNoLibrarySendsARefusedCommandAgain` in `test`, and `TestARefusalHasNoEffectAndIsForgotten` in `internal/server`.
