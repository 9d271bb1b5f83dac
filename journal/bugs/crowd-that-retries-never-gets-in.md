# A crowd of TLS clients that time out and retry never got in

**Fixed,** before the turns for handshakes were released.

- **Found by** a tester of [those turns](../reconnecting.md#tested-by-someone-else), with 8,000 clients that give up after 2 s and come again.
- **How it showed.** After the first seconds no handshake was answered in time, while the node spent every turn.
- **Causes.** A client that had left was to be dropped unworked, but its hello was given to TLS together with `io.EOF`, and TLS worked on it.
  And the queue was served oldest first, so the client that got a turn was always about to give up.
- **Fix.** No input comes with the error. The newest goes first, and those that have left are cleared from the other end.
- **Tests.** `TestNoHandshakeIsComputedForAClientThatHasLeft` and `TestHandshakesAreNotSpentOnClientsAboutToGiveUp` in `internal/server`.
