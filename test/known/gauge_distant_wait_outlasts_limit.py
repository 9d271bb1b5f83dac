"""Between regions, a transfer that waits for held goods takes far longer than 15 s, though both of its chains take writes.

docs/use/promises.md, promise 6: "It ends once all its chains take writes, or up to 15 s later if it waits for goods that another holds."
The courier counts at most 125 ms of each try toward the wait, and a try between regions takes a trip and a lap.
--control has round trips of 2 ms.
"""
import itertools, threading, time
from lib import CONTROL, run, say, until
from gauge_lib import Distant


def story():
    with Distant("2ms,2ms,2ms" if CONTROL else "80ms,160ms,220ms", nodes=9, chains=12, init=["--replicas=3"]) as c:
        status = c.status()
        region = {n["name"]: n["region"] for n in status["nodes"]}
        members = [ch["members"] for ch in status["chains"]]
        down, *two = next((d, a, b) for d, a, b in itertools.permutations(range(12), 3)
                          if not set(members[d]) & set(members[a] + members[b]) and {region[members[a][0]], region[members[b][0]]} == {"eu", "asia"})
        third, buyer, seller = (f"{{{c.keys[i]}}}" for i in (down, *two))
        home, away = (c.conn(members[i][0], 20) for i in two)
        home.ask("SET", buyer + "coins", 100)
        away.ask("SADD", seller + "items", "sword")
        c.stop(*members[down])
        time.sleep(5)
        held = away.ask("TRANSFER", seller, "gift", "NOWAIT", 4, "SGIVE", seller + "items", third + "items", "sword")
        assert held == "PENDING", held
        stop, failures = threading.Event(), []

        def play():  # Other players of the seller's chain.
            conn = c.conn(members[two[1]][0], 20)
            while not stop.wait(0.02):
                if isinstance(reply := conn.ask("INCR", seller + "other"), Exception):
                    failures.append(reply)
        players = [threading.Thread(target=play, daemon=True) for _ in range(4)]
        for player in players:
            player.start()
            time.sleep(0.06)
        sale = home.ask("TRANSFER", buyer, "sale", "NOWAIT", 4, "GIVE", buyer + "coins", seller + "coins", 100, 4, "SGIVE", seller + "items", buyer + "items", "sword")
        assert sale == "PENDING", sale
        took = until("the sale to end", lambda: home.ask("OUTCOME", buyer, "sale") != "PENDING", 90)
        stop.set()
        for player in players:
            player.join()
        assert not failures, failures[0]
        say(f"after {took:.1f} s:", home.ask("OUTCOME", buyer, "sale"))
        return took > 18 and f"the sale ended after {took:.1f} s"  # That allows for its own commits, and for one pause between tries.


run(story)
