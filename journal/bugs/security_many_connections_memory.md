# Thousands of connections took a node to 3.4 GB

Script: `security_many_connections_memory`. **Fixed.**

- **Found by** a lead from independent testing of `283f004`, tried on `24e875b`.
- **How it showed.** 9,500 connections each sent an EXISTS of 9,000 keys, an inline one, or part of a MULTI. With a cache of 64 MiB, the node took 1.3 to 3.4 GB.
- **Cause.** A request of up to 64 KiB and 16,384 words needed no claim, though parsed it takes up to 2 MB. An inline one never did. And 10,000 times 64 KiB is most of the gigabyte.
- **Fix.** Requests of over 256 words count in full while they are queued. What a connection may hold without a claim, inline or not, shrinks to 16 KiB and 256 words as connections grow in number. Replies go to the socket sooner while memory for unread ones is short. The same loads now take under 0.9 GB.
- **Test.** `TestRequestsOfSomeWordsTakeTurns` in `internal/server`, and `TestThousandsOfConnectionsTakeTurnsAtUnfinishedRequests` in `internal/server/resp`.
- **Cost.** The budget is 632 MiB, from 504. A request of over 256 words is walked twice. With thousands of connections, one that stalls amid a request or MULTI of over 16 KiB is cut off, as one of over 64 KiB always was.
