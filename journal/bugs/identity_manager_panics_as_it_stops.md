# A manager could panic as it stopped

Scripts: none. **Fixed.**

- **Found by** a test that failed now and then on a starved machine.
- **How it showed.** "failed to save current term: database not open". Nothing was lost.
- **Cause.** The Raft library runs a heartbeat on its connection's goroutine, and does not wait for that at shutdown. One from the new leader stored its term after the folder had been closed.
- **Fix.** The transport's `Close` waits for heartbeats, and lets no more in.
- **Test.** `TestAManagerStopsOnlyAfterItsLastHeartbeat` in `internal/manager`.
- **Cost.** None.
