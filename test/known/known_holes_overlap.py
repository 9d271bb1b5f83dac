"""Each node loses one of two small recent tables, and both copies of its list of keys. Both tables still have good copies. That costs
all keys between its first and last, and wallets whose own bytes are sound on all five nodes are lost for good. The control damages nothing."""
from lib import *
from known_common import *

WALLETS = [f"{{p}}:{i:05}" for i in range(5000)]
ROUNDS = 2


def story():
    with Cluster(chains=1) as c:
        assert insist(c, "n1", "MSET", *(w for k in WALLETS for w in (k, "coins of " + k))) == "OK"
        for r in range(ROUNDS):
            time.sleep(2)  # A node that is still loading writes no table as it stops.
            c.stop(*NODES, how=signal.SIGINT)  # A clean stop writes a table.
            c.start(*NODES)
            assert insist(c, "n1", "MSET", *(w for i in range(r, 5000, 250) for w in (f"{{p}}:{i:05}:seen", f"round-{r}-{i:05}"))) == "OK"
            settle(c)
        time.sleep(2)
        c.stop(*NODES, how=signal.SIGINT)
        for i, node in enumerate([] if CONTROL else NODES):
            mark = f"round-{i % ROUNDS}-{i % ROUNDS + 1000 * i:05}"
            table, = files_with(c.path(node + "/data/state"), mark)
            assert table not in files_with(c.path(node + "/data/state"), "coins of"), "the tables have been merged"
            os.remove(table)
            os.remove(table.removesuffix(".sst") + ".keys")
            os.remove(table.replace("/state/", "/state.lists/").removesuffix(".sst") + ".keys")
        c.start(*NODES)
        insist(c, "n1", "SET", "up", 1)

        sample, deadline = WALLETS[::250], now() + 10
        while True:
            with ThreadPoolExecutor(50) as pool:
                bad = [r for k, r in zip(sample, pool.map(lambda k: c.ask("n1", "GET", k), sample)) if r != "coins of " + k]
            if not bad:
                return None
            if now() > deadline:
                say("tables that still have the middle wallet:", [len(files_with(c.path(n + "/data/state"), "coins of " + WALLETS[2500])) for n in NODES])
                return f"{len(bad)} of {len(sample)} undamaged wallets are unreadable after 10 s: {bad[0]}"


run(story)
