"""Promise: a transfer "ends once all its chains take writes". One link, between the two chains' heads, is cut.
Both chains stay whole and take writes, yet the coins leave the giver and never arrive. --control cuts a link between their tails instead."""
import os, time
from lib import CONTROL, Cluster, now, run, say, until


def story():
    with Cluster(nodes=int(os.environ.get("NODES", 10)), chains=int(os.environ.get("CHAINS", 2))) as c:
        chains = [ch["members"] for ch in c.status()["chains"]]
        apart = lambda x, y: not any(x in m and y in m for m in chains)
        pairs = [(i, j) for i in range(len(chains)) for j in range(len(chains)) if apart(chains[i][0], chains[j][0])]
        i, j = pairs[0]
        say(len(pairs), "of", len(chains) * (len(chains) - 1), "pairs of chains have heads that share no chain; using", chains[i], chains[j])
        home, away = ("{%s}:wallet" % c.keys[k] for k in (i, j))
        end = -1 if CONTROL else 0
        node = chains[i][1]  # The client's node reaches every other.
        assert c.ask(node, "SET", home, 1000) == "OK"
        c.cut([(chains[i][end], chains[j][end])])
        began, writes = now(), 0
        say("TRANSFER:", c.ask(node, "TRANSFER", home, "gift-1", 4, "GIVE", home, away, 300))
        while c.ask(node, "OUTCOME", home, "gift-1") != "DONE" and now() < began + 75:
            for k in (i, j):
                assert isinstance(reply := c.ask(node, "INCR", c.keys[k]), int), reply
                writes += 1
            time.sleep(0.5)
        outcome, wallets = c.ask(node, "OUTCOME", home, "gift-1"), (c.ask(node, "GET", home), c.ask(node, "GET", away))
        code, said = c.picket("status")
        say(f"after {now() - began:.0f} s and {writes} good writes: {outcome}, wallets {wallets}; status exits {code}: {said.splitlines()[-1]}")
        c.cut()
        say("done %.1f s after the link came back" % until("DONE", lambda: c.ask(node, "OUTCOME", home, "gift-1") == "DONE"))
        if outcome != "DONE":
            return f"both chains took every write for 75 s, but the transfer stayed {outcome} with wallets {wallets}; status exited with {code}"


run(story)
