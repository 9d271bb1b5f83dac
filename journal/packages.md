# The packages for Python and TypeScript

**The problem.** A trial shop in each language copied about 60 lines of retries from the examples, which had no transfer.
With ioredis's `keyPrefix`, a credit of 500 succeeded on another key than the program read.

**What must hold.** Any error but `InDoubt` says that the call applied nothing. That needs a count of the copies sent: a `NOSPACE` or
`UNAVAILABLE` after a lost reply says nothing of the first copy. Both stock cluster clients repeat a request unseen.

| Option | Verdict, by reasoning from the libraries' source |
|---|---|
| Wrap the cluster client, as the examples did | Every outage and every `NOSPACE` must then be called in doubt. redis-py 4.3's also logs a stack trace for each refusal, and may never read the map again after one failure |
| Use the library's connections, with a map of our own | **Python.** About 100 lines, and the same code for every redis-py. It stays small since any node forwards |
| Wrap the program's own client, and count the copies | **TypeScript.** A second client could be given another `keyPrefix` than the program's, which is the very fault. A subclass of `Command` counts each time that it is written, and names its key, so it goes to the head |

The prefix is not put before request IDs. That would turn a UUIDv7 into an ID that is kept for good, and a retry from a program that spells
out its keys would pay twice. So two prefixes share a hash tag's IDs. The table of where commands have their keys is the package's own,
since ioredis's lacks the gives and `REQUIRE`. A test checks it against the server's table.

**A wrong guess.** We took ioredis's status for a sign that a request would be sent. Under ioredis 6.2, with every node killed, the fault test waited
two minutes for an `Unavailable` and got only `InDoubt`. The answer was safe, but the request might also have left at any later time.
Now an attempt that is given up goes out as a `PING`, and one that was never written is `Unavailable`.

**Tried.** CI runs redis-py 4.3.4 and ioredis 5.8.2. The same tests were run by hand with redis-py 7.4.0 (`TEST_PYTHON`) and ioredis 6.2.0.
Speed was not measured.

**Left out.** node-redis and asyncio. Unlike the Go client, neither package notices that another cluster has taken over its nodes' addresses.
