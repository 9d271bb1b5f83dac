# A large reply can fall silent midway

Scripts: `spool_fuzz_snapshots`. **Fixed.**

- **Found by** a tester of [spools](../spools.md).
- **How it showed.** An EXEC of 51 MB sent nothing for 25 s after 19 MB. With no faults, one sent nothing for 10 s, with both ends
  open and their queues empty. It may be a long wait and not a hang. The code before spools held, in one run.
- **Cause.** A lost wake-up, which is older than spools. A connection stops when `OutputBuffer.Full` says yes, which promises to wake
  it. Then it flushes, and each write asks `Full` again. If another client had read or hung up in between, the shared pool had room,
  so the answer was no, and that withdrew the promise. The connection slept with its lane blocked, until its client sent something.
  A forwarding link could lose the same wake-up, but its next ping ended that.
- **Fix.** `Full` wakes the owner whenever it withdraws a yes.
- **Test.** `TestAFullOutputBufferWakesItsOwnerThoughOthersMadeTheRoom`, in `internal/server/resp`.
- **How it was found.** By reading. The first guess, forwarded streams that the spooler cuts off, was wrong: the reply that hung was
  local. A build that logged such turns then caught one in 750 large replies, on a busy machine: the lane was blocked, the buffer
  was not full, and the task had not run for the 5 s until its client gave up. It did not recur in 4,700 shorter ones, nor in one
  more run of the script. So runs that hold say little, and the hang in the script itself was not caught with that log.
- **Cost.** Now and then a connection's task runs once for nothing.
