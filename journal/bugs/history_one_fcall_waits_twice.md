# One FCALL, alone on its connection, is held for 2.8 s at a node that is cut off

Scripts: `history_one_fcall_waits_twice`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `history`.
- **How it showed.** Promise (C8; docs/use/commands.md, "Timeouts"): a node "waits at most 1.5 s for a chain that is in trouble".
  Steps: one chain on five of six nodes, and a library. Cut the sixth node off from the other nodes. Send it one FCALL_RO.
  Expected: UNAVAILABLE within 1.5 s (2.2 s are allowed here). What comes: UNAVAILABLE after 2.8 s. The call first waits for the
  libraries, does not get them, and is then forwarded all the same, with a whole new wait for the same chain. --control sends the
  same code by EVAL_RO.
- **Cause.** By reading: internal/server/bind.go, `conn.bind`. It waits 1.3 s for the libraries. Without them it still passes the
  call on, and that is forwarded with a whole new wait of 1.45 s.
- **Fix.** `route` refuses a call that has no library, in its lane, and forwards it nowhere. It holds the call for 10 ms first, so that the writes
  behind it are queued, and refused with it. A call that gets its library late, and then finds its own chain in trouble, can still wait for both.
- **Test.** `TestACallWithNoLibraryIsNotForwarded`, in internal/server.
- **Cost.** One more comparison for each queued request.
