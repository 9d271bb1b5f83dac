"""While one chain is down, transfers with a limit at home slow every write of a healthy chain.

Promise: none in words; on e1856781, transfers that wait for a chain that is down cost the others nothing.
Steps: 50,000 gifts wait for a chain that is down. Other players of their chain then claim from a healthy drop, each with a limit.
Expected: a plain write to that chain takes about as long as beside claims with no limit. What comes: it takes over ten times as long.
--control: the outbox is empty.
"""
import contextlib, itertools, statistics
from concurrent.futures import ThreadPoolExecutor
from lib import CONTROL, Cluster, now, run, say, slot

CLAIMANTS = 16


def story():
    with Cluster(nodes=3, chains=3, init=["--replicas=1"]) as c, contextlib.closing(c.conn(c.members(0)[0], 60)) as conn:
        head, last_slot = c.members(0)[0], c.status()["chains"][0]["slots"][1]
        giver, *players = itertools.islice((f"{{p{i}}}" for i in itertools.count() if slot(f"p{i}") <= last_slot), 1 + CLAIMANTS)
        drop, down = (f"{{{key}}}" for key in c.keys[1:])
        conn.many([("SET", giver + "coins", 10**6), ("HSET", drop + "stock", "hat", 10**6)])
        c.stop(c.members(2)[0])
        for batch in range(0 if CONTROL else 50):
            gifts = [("TRANSFER", giver, f"{batch}-{i}", "NOWAIT", 4, "GIVE", giver + "coins", down + "coins", 1) for i in range(1000)]
            assert set(conn.many(gifts)) == {"PENDING"}

        def claim(player, limited, end):
            limit = (6, "REQUIRE", "LT", 10**6, "HGET", player + "items", "hat") if limited else ()
            with contextlib.closing(c.conn(head, 60)) as own:
                while now() < end:
                    own.ask("TRANSFER", player, now(), *limit, 5, "HGIVE", drop + "stock", player + "items", "hat", 1)

        def write_beside_claims(limited):
            end, waits = now() + 3, []
            with ThreadPoolExecutor(CLAIMANTS) as pool:
                claims = [pool.submit(claim, player, limited, end) for player in players]
                while (began := now()) < end:
                    conn.ask("INCR", giver + "visits")
                    waits.append(now() - began)
                for done in claims:
                    done.result()
            return 1000 * statistics.median(waits)

        plain, limited = write_beside_claims(False), write_beside_claims(True)
        say(f"a write takes {plain:.1f} ms beside plain claims, and {limited:.1f} ms beside those with a limit")
        if limited > 10 * plain:
            return f"beside claims with a limit, a write takes {limited:.0f} ms in place of {plain:.0f}"


run(story)
