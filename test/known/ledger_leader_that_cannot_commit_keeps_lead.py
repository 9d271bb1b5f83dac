"""Promise: with a manager majority, a chain goes on without a dead member.
The leading manager's machine gets a wrong MTU, so it loses packets of over 1400 bytes. The other two managers are sound, and are a majority.
Then a node crashes and is restarted. --control loses all of the leader's packets instead.
--port is a second way: a firewall closes only the first port between the leader and the other managers, and Raft's stays open."""
import sys, time
from lib import CONTROL, Cluster, MANAGERS, nft, now, run, say, until


def story():
    with Cluster(nodes=7, chains=16) as c:
        time.sleep(4)
        leader, large = c.status()["leader"], "" if CONTROL else "meta length gt 1400 "
        nft(f"ct mark {c.ports[x]} ct original proto-dst {c.ports[y]}-{c.ports[y] + 3} {large}drop"
            for n in c.running if n != leader for x, y in ((n, leader), (leader, n)))
        if "--port" in sys.argv and not CONTROL:
            nft(f"ct mark {c.ports[x]} ct original proto-dst {c.ports[y]} drop" for m in MANAGERS if m != leader for x, y in ((m, leader), (leader, m)))
        time.sleep(3)
        c.stop("n1")
        c.start("n1")
        failing = lambda: [r for r in c.each_chain("n3", "INCR") if not isinstance(r, int)]
        began = now()
        while (bad := failing()) and now() < began + 90:
            time.sleep(0.2)
        say(f"{now() - began:.1f} s after n1 restarted, {len(bad)} of 16 chains refuse writes", bad[:1], "; the lead:", leader, "->", c.status()["leader"])
        if bad:
            say(c.problems())
            c.stop(leader)
            say("writes resume %.1f s after that manager is killed" % until("writes", lambda: not failing()))
            return f"two of three managers and all nodes are sound, but {len(bad)} of 16 chains took no write for 90 s"


run(story)
