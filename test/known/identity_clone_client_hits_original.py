"""A test cluster is being started from disk images, on addresses of its own. `picket tag erase` is given only the test cluster's first
node, just after that has started, and erases players in production. --control waits for all of the test cluster's nodes."""
from identity_common import *


def story():
    with Cluster(chains=4) as c, Neighbour(None, create=False) as test:
        tags = ["{%s}" % key for key in c.keys]
        for tag in tags:
            must_set(c, "n1", tag + "coins", "1")
        for name in c.running:
            subprocess.run(["cp", "-a", "--sparse=always", c.path(name), test.path(name)], check=True)
        test.start(*MANAGERS, *(c.nodes() if CONTROL else ["n1"]))
        if CONTROL:
            test.must("status", "--wait=30s")
        for tag in tags * 8:
            with contextlib.suppress(subprocess.TimeoutExpired):
                subprocess.run([PICKET, "tag", "erase", tag, "--addr", f"127.0.0.1:{test.ports['n1']}"], env=ENV, timeout=1, capture_output=True)
            time.sleep(.1)
        gone = [tag for tag in tags if c.ask("n1", "GET", tag + "coins") is None]
        return gone and f"production has lost {gone}"


run(story)
