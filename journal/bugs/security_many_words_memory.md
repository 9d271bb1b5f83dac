# Legal requests of many words took gigabytes

Script: `security_many_words_memory`. **Fixed.**

- **Found by** independent testing of `283f004`, in its `security` part.
- **How it showed.** Forty connections, each with an EXISTS of 700,000 keys, took a node to 3.5 GB.
- **Cause.** A request claimed its bytes on the wire, but each word takes several slice headers, and the keys kept every outgrown arena alive.
- **Fix.** A request of over 16,384 words claims 128 bytes for each, up to 8 MiB, from a part of the budget of its own, once it is whole and before it is split. Keys go into arenas that are never copied.
- **Test.** `TestRequestsOfManyWordsTakeTurns` in `internal/server`.
- **Cost.** Such requests take turns, four of the largest on a node at a time. The budget is 496 MiB, from 464, and the four can take about 360 MiB in place of their 32.
