"""With restart-from=most, a second power cut just after the first keeps every chain down, though four disks of five are back.

Promise: with `--restart-from most` "a chain waits for three disks of five, and then three leases for the rest". The one stated
exception is a disk whose "node was removed from the chain before a node that is still away" (docs/deploy.md).
Steps: five nodes, restart-from=most. All are killed, and all start. As soon as the managers have restarted the chains, and
so before those views open a lease later, all are killed again. Four start. None of them was ever removed from a chain.
Expected: reads and writes after about four seconds (as in --control, where the second cut comes 3 s later).
Comes: C3 made every member join anew, so none counts as constant for C8, and the chains wait for the fifth node for good.
"""
import signal, time
from lib import CONTROL, Cluster, run, say, until


def story():
    with Cluster(5, 4, init=["--restart-from=most"]) as c:
        nodes = c.nodes()
        assert c.each_chain("n1", "SET", "paid") == ["OK"] * 4
        time.sleep(3)
        views = [k["view"] for k in c.status()["chains"]]
        c.send(signal.SIGSTOP, *nodes)  # A machine without power refuses no connection.
        c.stop(*nodes)
        time.sleep(3)
        c.start(*nodes)
        until("the chains to be restarted", lambda: all(k["view"] > v for k, v in zip(c.status()["chains"], views)))
        if CONTROL:
            time.sleep(3)
        c.send(signal.SIGSTOP, *nodes)
        c.stop(*nodes)
        time.sleep(3)
        say([(k["view"], k["members"], k.get("open")) for k in c.status()["chains"]])
        c.start(*nodes[:4])
        try:
            say("writes after", until("writes", lambda: c.each_chain("n1", "APPEND", "") == [4] * 4, 30))
        except TimeoutError:
            say(c.problems())
            return f"30 s after four of five nodes started with their true disks: {c.each_chain('n1', 'GET')}"


run(story)
