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

## Tested by someone else

Twelve loops in each of four programs (redis-py 4.3.4 and 7.4.0, ioredis 5.8.2 and 6.2.0) recorded what became of each TXN and transfer, over TLS, with a patience of 0.15 to 5 s.
Meanwhile their sockets were cut, the password changed, chains split and merged, and nodes were killed, paused and rolled. One run began on e1856781, and the others used the role `txn-only`.
The TypeScript programs had a `keyPrefix`, and one had `scaleReads` and `enableAutoPipelining`. In four runs, of over 100,000 calls, the goods matched every answer.

Reading and single trials found more. These are mended:

- TypeScript [took a refused login for its request's reply](bugs/package_takes_a_refused_login_for_its_reply.md), and so could say `Denied` or `Unavailable` of an applied request. The runs under load had missed it.
- Python [took an error inside a reply for its request's own](bugs/package_raises_an_error_from_inside_a_reply.md), and so could say `Denied` of an applied TXN.
- Under ioredis 6 with `stringNumbers`, a score of 1.5 threw a `SyntaxError`, after the TXN was applied. And `read("hgetall")` gave an object of buffers.
- `make tools` never found pip, since Debian 12's cannot be imported before setuptools. So it ran `apt-get` each time.
- setuptools 84 says that it will soon refuse the package's form of `license`.

This remains:

- ioredis 6 speaks RESP3, so a step such as `ZRANGE WITHSCORES` gives pairs there, and a flat list under ioredis 5.

Not tried: links that drop packets, regions, `natMap`, hiredis under redis-py 7, Node 18, the Docker build, and an install from PyPI.
