"""A chain that loses a member while the managers have no majority expires nothing, and reads go on showing the keys.

Promise (D4, expiry.md): "A chain that only lacks a member expires keys even with no manager majority."
Steps: a rental of 5 s in each chain. Two managers are killed, and then one node of five. The rentals are read 15 s after their end.
Expected: nil. Comes: every rental, for as long as the outage lasts.
--control: the node dies first, and has been removed from its chains when the managers go.
"""
import time
from lib import CONTROL, Cluster, run, say, until


def story():
    with Cluster(5, 5) as c:
        until("lifetimes", lambda: c.each_chain("n1", "SET", "kart", "EX", 5) == ["OK"] * 5)
        if CONTROL:
            c.stop("n5")
            time.sleep(2.5)
        c.stop("m1", "m2")
        if not CONTROL:
            time.sleep(1)
            c.stop("n5")
        time.sleep(19)
        say(shown := c.each_chain("n1", "GET"), c.each_chain("n1", "PTTL"))
        if "kart" in shown:
            return f"{shown.count('kart')} of 5 rentals are shown 15 s after their end"


run(story)
