# A load of functions was applied twice, and undid a later one

Scripts: `callers_load_functions_applies_twice`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on clients.
- **How it showed.** A node paused before it answered `LoadFunctions`, and a price went 100, 200, 100. In a second way, a frozen node came back with the first attempt in its socket, after two loads had been acknowledged.
- **Cause.** The client repeated a load, which has no request ID. By reading, a node did the same with its own write in doubt, for `LOAD`, `DELETE` and `FLUSH`.
- **Fix.** The client first takes a ticket, which is the catalog's count of edits. A load with a ticket is applied only if its library has had no edit since. A node goes by the same test before it writes again.
  Giving up the retry would have left the second way. So would a list of recent load IDs, for an attempt that was never applied. The ticket is an option of `FUNCTION LOAD`, so that no user's rules have to change.
- **Test.** `TestALoadIsAppliedAtMostOnce` in `client`, `TestALoadWithATicketUndoesNoLaterEdit` in `internal/server`, and `TestAnEditInDoubtIsNotMadeAgainOverALaterLoad` in `internal/server/functions`.
- **Cost.** `LoadFunctions` takes one more round trip, and writes even if the source is unchanged, so it needs the chain of slot 0 to take writes. A node of `07516e4a` gets one attempt with no ticket.
  Another library's load has no ticket either, so like any plain write it may land late after `INDOUBT`.
