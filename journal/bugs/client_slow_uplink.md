# The Go client took a slow request for a dead node

Scripts: `client_slow_uplink`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on client.
- **How it showed.** A value of 1 MiB could never be sent over 3 Mbit/s.
- **Cause.** The 2 s for which a node may be silent included the time to send the request.
- **Fix.** A link's largest request adds the time that it would take at 64 KiB/s, up to a minute. The sender cannot see how far they have got, since the kernel takes megabytes at once.
- **Test.** `TestALargeRequestHasTimeToBeSent` in `client`.
- **Cost.** A link with a large request under way is given up later if it is cut, unless the node has been failed over. A still slower uplink fails as before.
