# Strangers could take a manager's memory through its Raft port

Scripts: `security_stranger_fills_raft_port`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on security.
- **How it showed.** Connections that sent nothing took a manager from 40 MiB to 3 GB.
- **Cause.** Each went to the Raft library, which gives it a large buffer, before any handshake.
- **Fix.** Only a caller that has greeted (I2) goes to the library. At most 1,024 others are kept, for 5 s, and the oldest gives way.
- **Test.** `TestSilentStrangersNeverReachRaft` in `internal/manager`.
- **Cost.** A flood of over 1,024 connections within one handshake can make a manager dial again.
