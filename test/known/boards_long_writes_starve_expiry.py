"""While two clients rebuild a leaderboard, the chain all but stops expiring keys, and reads show them long after their deadlines.

Promise (docs/expiry.md): on a healthy chain a read shows an expired key "for at most 125 ms and one commit". Even in a mass expiry
"a node deletes 10,000 to 40,000 keys a second, and one more for each deadline that clients set".
Steps: one chain of three. 20,000 keys run out evenly over 20 s, a tenth of that rate. Meanwhile two clients each
repeat ZUNIONSTORE of a board of 80,000 members. No fault is made, and no request fails.
Expected: each key goes at its deadline, or at worst one long write later.
What comes: one batch of at most 128 keys goes for every two long writes, so the backlog grows for as long as they go on.
--control rebuilds no board.
"""
import time
from concurrent.futures import ThreadPoolExecutor
from lib import CONTROL, Cluster, now, run, say


def story():
    with Cluster(nodes=3, chains=1, init=["--replicas=3"]) as c:
        conn, took = c.conn("n1", 30), []
        for first in range(0, 80_000, 5000):
            assert conn.ask("ZADD", "{board}:day", *(w for i in range(first, first + 5000) for w in (i, f"p{i}"))) == 5000
        start = time.time() + 4
        deadlines = [start + i / 1000 for i in range(20_000)]
        assert set(conn.many([("SET", f"rental:{i}", 1, "PXAT", int(at * 1000)) for i, at in enumerate(deadlines)])) == {"OK"}

        def rebuild():
            own = c.conn("n2", 30)
            while not CONTROL and time.time() < deadlines[-1] + 2:
                began = now()
                assert own.ask("ZUNIONSTORE", "{board}:week", 1, "{board}:day") == 80_000
                took.append(now() - began)

        with ThreadPoolExecutor(2) as pool:
            rebuilding = [pool.submit(rebuild) for _ in range(2)]
            time.sleep(deadlines[-1] - time.time())
            asked = time.time()
            shown = conn.many([("GET", f"rental:{i}") for i in range(0, 20_000, 20)])
            [each.result() for each in rebuilding]
        assert set(shown) <= {"1", None}
        late, longest = asked - deadlines[min(20 * (shown + ["1"]).index("1"), 19_999)], max(took, default=0)
        say(f"{len(took)} rebuilds, of which the longest took {longest:.1f} s; the oldest key that is shown ran out {late:.2f} s ago")
        if late > 2 + 2 * longest:
            return f"GET shows about {20 * shown.count('1')} expired keys on a healthy chain, the oldest {late:.1f} s after its deadline"


run(story)
