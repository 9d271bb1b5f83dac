"""Every node loses the same small recent table, which has one key and the chain's count of keys. The key has no good copy, and is lost.
The rest of the chain should go on, but no key can be created. The control damages nothing."""
from lib import *
from known_common import *


def story():
    with Cluster(chains=1) as c:
        assert insist(c, "n1", "SET", "{p}:wallet", "coins") == "OK"
        time.sleep(2)  # A node that is still loading writes no table as it stops.
        c.stop(*NODES, how=signal.SIGINT)  # A clean stop writes a table.
        c.start(*NODES)
        assert insist(c, "n1", "SET", "{p}:seen", "the-recent-one") == "OK"
        settle(c)
        time.sleep(2)
        c.stop(*NODES, how=signal.SIGINT)
        for node in [] if CONTROL else NODES:
            table, = files_with(c.path(node + "/data/state"), "the-recent-one")
            os.remove(table)
        c.start(*NODES)
        assert insist(c, "n1", "GET", "{p}:wallet") == "coins"
        if (got := insist(c, "n1", "SET", "{q}:new", 1, seconds=10)) != "OK":
            return f"after 10 s another player's new key gets {got}"


run(story)
