# Strangers got a client that had logged in cut off

Script: `security_stranger_cuts_clients_off`. **Fixed.**

- **Found by** independent testing of `283f004`, in its `security` part.
- **How it showed.** Eight connections left their NOAUTH replies unread, and a back end that paused for 3 s was cut off.
- **Cause.** Before AUTH a connection had a full share of the memory for unread replies.
- **Fix.** Until it has logged in, a connection is closed once 8 KiB of replies wait for its socket.
- **Test.** `TestAStrangersUnreadRepliesAreFew` in `internal/server`.
- **Cost.** None.
