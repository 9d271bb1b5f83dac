"""Once a split has aged out of the feeds, one chain that is down keeps a new reader from every other chain.

Promise (client.Follow, as 07516e4a keeps it): a chain that is down holds up no other.
Steps: two chains of one replica split into four. The splits age out of every feed. One node is killed. A wallet in each of the
other chains gets five coins. `picket feed` starts, as by default, at the oldest change. The node returns after the retention.
Expected: the coins come at once. Comes: no line and no error, also of chains that never traded a slot with the one that is down.
The coins age out meanwhile, and since the held cursors are still OLDEST, the reader then goes on without them, and with no FELLOFF.
--control: the cluster is made with four chains.
"""
import json, subprocess, time
from lib import CONTROL, ENV, PICKET, Cluster, run, say, slot, until


def story():
    with Cluster(4, 4 if CONTROL else 2, init=["--replicas=1"], flags=lambda _: ["--feed-retention=8s"]) as c:
        c.must("settings", "--chains=4")
        c.must("status", "--wait=90s")
        time.sleep(18)
        chains = c.status()["chains"]
        say([(ch["id"], ch["slots"], ch["members"]) for ch in chains])
        down = chains[-1]["members"][0]  # With slot 0 down, no release starts to read.
        keys = [next(k for k in map(str, range(10**6)) if ch["slots"][0] <= slot(k) <= ch["slots"][1])
                for ch in chains if down not in ch["members"]]
        c.stop(down)
        node = c.nodes()[0]
        for key in keys:
            assert c.conn(node).many([("INCR", key)] * 5)[-1] == 5
        with open(c.path("mfeed.log"), "w") as out:
            c.running["mfeed"] = subprocess.Popen([PICKET, "feed", f"--addr=127.0.0.1:{c.ports[node]}"], env=ENV, stdout=out)

        def seen():
            changes = [change for line in c.log("mfeed").split("\n")[:-1] for change in json.loads(line)["changes"]]
            return [[int(change[2]) for change in changes if change[1] == key] for key in keys]

        time.sleep(18)
        during = seen()
        c.start(down)
        c.must("status", "--wait=60s")
        for key in keys:
            assert c.ask(node, "INCR", key) == 6
        until("the sixth coins", lambda: all(6 in values for values in seen()) or c.died(), 20)
        say("during the outage:", during, "after it:", seen(), "exited:", c.died())
        if any(len(values) != 5 for values in during):
            return f"the healthy chains gave {during} in 18 s, and {seen()} in the end, with {'an' if c.died() else 'no'} error"


run(story)
