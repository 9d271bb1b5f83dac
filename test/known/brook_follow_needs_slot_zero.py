"""While the chain of slot 0 is down, a reader that starts gets nothing of the other chains, and falls off them.

Promise (client.Follow): it reads every chain from its cursor, and "waits out any outage". With any other chain down, the rest are read.
Steps: four chains of one replica. `picket feed` saves its cursors. The node of slot 0 is killed. A wallet of another chain gets
five coins, and the reader starts again. The node returns after the retention.
Expected: the coins come at once. Comes: nothing, and then FELLOFF on a chain that never failed.
--control kills the node of the last chain instead.
"""
import subprocess, time
from lib import CONTROL, ENV, PICKET, Cluster, run


def story():
    with Cluster(4, 4, init=["--replicas=1"], flags=lambda _: ["--feed-retention=8s"]) as c:
        down, node = c.members(3 if CONTROL else 0)[0], c.members(1)[0]
        feed = [PICKET, "feed", f"--addr=127.0.0.1:{c.ports[node]}", "--cursors", c.path("cursors")]
        subprocess.run([*feed, "--once"], env=ENV, check=True, timeout=30)
        c.stop(down)
        assert c.conn(node).many([("INCR", c.keys[1])] * 5)[-1] == 5
        with open(c.path("mfeed.log"), "w") as out:
            c.running["mfeed"] = subprocess.Popen(feed, env=ENV, stdout=out, stderr=out)
        time.sleep(18)
        c.start(down)
        c.must("status", "--wait=60s")
        time.sleep(5)
        if (coins := c.log("mfeed").count('"SET"')) != 5:
            return f"the reader got {coins} of 5 coins of a healthy chain, and says {c.log('mfeed')[-250:]!r}"


run(story)
