"""With no manager majority, a member that does not know that its chain is stuck goes on showing expired keys.

Steps: a rental of 5 s. Two managers are killed, and the link between the head and the next member is cut. The rental is read at each member 10 s after its end.
Expected: nil or an error. Comes: the rental, from the three members that still hear every mate.
--control: the head dies instead, which every member notices.
"""
import time
from lib import CONTROL, Cluster, run, say, until


def story():
    with Cluster(5, 1) as c:
        members = c.members(0)
        until("lifetimes", lambda: c.ask("n1", "SET", "rental", "kart", "EX", 5) == "OK")
        c.stop("m1", "m2")
        time.sleep(1)
        if CONTROL:
            c.stop(members[0])
        else:
            c.cut([members[:2]])
        time.sleep(14)
        say(shown := [c.ask(n, "GET", "rental") for n in members])
        if "kart" in shown:
            return f"{shown.count('kart')} of 5 members show a rental 10 s after its end"


run(story)
