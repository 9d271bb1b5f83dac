"""Promise: a head that only the managers cannot reach stays, and never learns other nodes' new addresses.
The other chain's nodes are restarted in turn at new addresses (--drain: are replaced by new nodes). --control leaves the cut out."""
import signal, sys, time
from lib import CONTROL, Cluster, MANAGERS, now, run, say, until


def story():
    with Cluster(nodes=24, chains=8, init=["--replicas=3"]) as c:
        a, b = c.members(1), c.members(2)
        assert not set(a) & set(b)
        home, away = ("{%s}:wallet" % k for k in c.keys[1:3])
        assert c.ask(a[1], "SET", home, 1000) == "OK"
        c.cut([] if CONTROL else [(a[0], m) for m in MANAGERS])
        time.sleep(6)
        if "--drain" in sys.argv:
            c.start("n25", "n26", "n27")
            time.sleep(2)
            for n in b:
                c.must("node", "drain", n, "--no-wait")
            until("the drain", lambda: len(m := c.members(2)) == 3 and not set(m) & set(b))
        else:
            for n in b:
                c.stop(n, how=signal.SIGTERM)
                del c.ports[n]
                c.start(n)
                until("its return", lambda: len(c.members(2)) == 3)
        time.sleep(3)
        say(a, b, "->", c.members(1), c.members(2), c.problems()[:60])
        node, began = a[1], now()
        say("TRANSFER:", c.ask(node, "TRANSFER", home, "gift-1", 4, "GIVE", home, away, 300))
        while (outcome := c.ask(node, "OUTCOME", home, "gift-1")) != "DONE" and now() < began + 40:
            assert all(isinstance(r, int) for r in c.each_chain(node, "INCR"))
            time.sleep(0.5)
        wallets = c.ask(node, "GET", home), c.ask(node, "GET", away)
        say(outcome, wallets, "; a write to the other chain at", a[0], "gets", c.ask(a[0], "INCR", c.keys[2]))
        c.cut()
        say("done %.1f s after the cut" % until("DONE", lambda: c.ask(node, "OUTCOME", home, "gift-1") == "DONE"))
        if outcome != "DONE":
            return f"both chains took every write for 40 s and all nodes reach each other, but the transfer stayed {outcome} with wallets {wallets}"


run(story)
