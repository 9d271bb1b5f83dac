# While the chain of slot 0 is down, FCALLs on a whole chain are refused, and a pipeline of them stalls its connection

Scripts: `callers_k34_fcalls_stall_connection`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `callers`.
- **How it showed.** Promise (docs/use/promises.md): "Whole chains serve reads and writes", and other chains' replies are "up to 1.5 s
  late". docs/use/commands.md: a node "waits at most 1.5 s for a chain that is in trouble". Steps: two chains on separate nodes. All
  members of slot 0's chain are killed. A client pipelines 600 FCALLs of 500 bytes and a GET, all on the whole chain, at that
  chain's head. Expected: every reply within 4 s. Comes: over 10 s. A prompt refusal of the FCALLs, which docs/use/scripts.md states,
  counts as held. --control kills nothing.
- **Cause.** By reading: Each call waits anew for the libraries. See [the first account](fcall-waits-add-up.md).
- **Fix.** A call that is read within a third of a second after its connection's last refused one does not wait again. The node goes on
  asking for the libraries meanwhile. A mark for the whole node was rejected: after a quiet spell it would refuse a call on a healthy cluster.
- **Test.** `TestACallWaitsForTheLibrariesAtMostOnce`, in internal/server.
- **Cost.** A client that retries at once is refused at once. Calls are still refused while slot 0's chain is down: a node cannot tell that
  from being cut off during a load. To serve them, a load would have to reach every chain ([functions](../functions.md)). That was not tried.
