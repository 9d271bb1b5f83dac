"""Two machines of five are off, and two others jump two hours ahead. The cluster stops for three hours, and all five return with right clocks.
Promise: docs/expiry.md, Wrong clocks: up to half of the clocks are outvoted, and a restart needs no operator, however long the cluster was down.
The three hours are added to every clock while all is stopped. --control has no jump."""
import os, time
from lib import CONTROL, MANAGERS, run, say, until
from trades_lib import boot, machines, skew


def story():
    c, _ = machines(count=5, nodes_each=1, replicas=5, chains=10)
    with c:
        nodes = c.nodes()
        until("lifetimes", lambda: c.each_chain("n1", "SET", "kart", "EX", 7200) == ["OK"] * 10)
        time.sleep(12)
        c.stop("n4", "n5")
        time.sleep(4)
        for n in [] if CONTROL else ["n1", "n2"]:
            skew(c.running[n].pid, 7200)
        time.sleep(4)
        c.stop(*list(c.running))
        say("a jump is on the disks of", [n for n in nodes if os.path.exists(c.path(n + "/clock-jump.json"))])
        boot(c, nodes + MANAGERS, 10800)
        until("whole chains", c.whole)
        time.sleep(35)
        say(c.problems())
        if kept := c.each_chain("n1", "GET").count("kart"):
            return f"all clocks are right, yet {kept} of 10 rentals are there an hour late, and a write gets: {c.ask('n1', 'SET', c.keys[0], 'x')}"


run(story)
