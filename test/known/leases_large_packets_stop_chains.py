"""A node whose links lose only large packets (a wrong MTU) stops its chains for good, while `picket status` says that all is well.

Promises: with a majority of managers a chain goes on without a failed member (docs/protocol.md); "A node whose network stalls for
over half a lease is removed" (docs/promises.md); `picket status` exits with 4 if a chain takes no writes (docs/runbook.md).
Steps: seven nodes, default settings. Packets of over 1,400 bytes between n5 and the other nodes are dropped. A client stores
one value of 3,000 bytes in each chain, and other clients go on incrementing small counters for 45 s.
Expected: n5 is removed, and the writes go on (as in --control, where n5 loses packets of every size).
Comes: leases have a connection of their own, whose packets are small. So nobody finds n5 silent, though no entry gets past it.
Every write to its chains ends INDOUBT, and status calls them whole and writable.
"""
import time
from lib import CONTROL, Cluster, nft, now, run, say
from leases_lib import Clients


def story():
    with Cluster(7, 6) as c:
        clients = Clients(c, ["n1", "n2"])
        time.sleep(3)
        began, large = now(), "" if CONTROL else "meta length gt 1400 "
        nft(f"ct mark {c.ports[x]} ct original proto-dst {c.ports[y]}-{c.ports[y] + 3} {large}drop"
            for n in c.nodes() if n != "n5" for x, y in ((n, "n5"), ("n5", n)))
        for key in c.keys:
            c.ask("n1", "SET", "{%s}save" % key, "x" * 3000)
        time.sleep(45)
        writes = clients.gaps("INCR", began)
        code, said = c.picket("status")
        say("longest gaps by chain: reads", clients.gaps("GET", began), "writes", writes)
        say(f"status exits with {code}:", said.split("\n")[0])
        if clients.wrong:
            return clients.wrong[0]
        if max(writes) > 30:
            return (f"{sum(gap > 30 for gap in writes)} of 6 chains took no write for {max(writes)} s, and status exits with {code}: "
                    f"{clients.last_refusal('INCR')}")


run(story)
