# Unfinished TLS handshakes took gigabytes

Script: `security_stranger_handshakes_memory`. **Fixed.**

- **Found by** independent testing of `283f004`, in its `security` part.
- **How it showed.** 6,000 strangers each sent most of a certificate of 256 KiB, and the node reached 3.5 GB.
- **Cause.** TLS kept whatever message it was sent, outside the budget.
- **Fix.** On every port, TLS may read about 20 KiB of a handshake. On the client ports that also bounds what it reads between two pieces of plain text.
- **Test.** `TestAHandshakeIsShort` in `internal/server`, and `TestAStrangersHandshakeIsShort` in `internal/net/transport`.
- **Cost.** A chain of certificates of over 20 KiB may be refused.
