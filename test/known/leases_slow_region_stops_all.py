"""One region whose links turn slow stops every chain, in the two healthy regions too, for as long as it stays slow.

Promise: "With three regions, any one may be lost, and no operator is needed"; in the others "reads resume within 2 s" and
writes "after 2 to 3.3 s" (docs/regions.md). A node whose network is late "is removed until it is steady" (docs/promises.md).
Steps: three regions, default settings. The round trip to region c rises from 60 ms to 1 s, and stays there.
Clients in regions a and b read and write each chain for 60 s.
Expected: c's members are removed, and a and b go on, as they do when c is cut off altogether (that is the --control).
Comes: they are removed, but the managers then store 1 s as c's distance, so that its nodes count as prompt and rejoin.
Promises that take 1 s give no lease, and nobody counts as silent or slow. All reads and writes are refused until the link mends.
"""
import os, time
from lib import CONTROL, now, run, say, until
from leases_lib import Clients, Regions

SLOW = float(os.environ.get("SLOW", 1.0))


def story():
    with Regions() as c:
        if c.status()["leader"] == "m3":  # The one run that began with the leader in region c never stored the slow round trip.
            c.stop("m3")
            until("another leader", lambda: c.status()["leader"] in ("m1", "m2"))
            c.start("m3")
            c.must("status", "--wait=30s")
        clients = Clients(c, c.of("ab", "n"))
        time.sleep(5)
        say("the leader is", c.status()["leader"])
        began = now()
        if CONTROL:
            c.links.held |= {"ac", "bc"}
            c.cut((x, y) for x in c.of("c") for y in c.of("ab"))
        else:
            c.links.trips.update(ac=SLOW, bc=SLOW)
        for _ in range(12):
            time.sleep(5)
            s = c.status()
            say([t["takes"] // 10**6 for t in s.get("round_trips") or []], [("".join(map(c.region, k["members"])), k["writable"]) for k in s["chains"]])
        reads, writes = clients.gaps("GET", began), clients.gaps("INCR", began)
        say("longest gaps by chain: reads", reads, "writes", writes)
        say(f"the proxy was at most {c.links.lag:.2f} s late")
        say(c.problems())
        if clients.wrong:
            return clients.wrong[0]
        if max(reads + writes) > 15:
            return (f"with region c slow, regions a and b served no read of a chain for {max(reads)} s and no write for {max(writes)} s: "
                    f"{clients.last_refusal('GET')}")


run(story)
