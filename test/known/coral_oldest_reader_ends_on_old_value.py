"""After a merge, a new reader from the oldest change gets a key's early changes but not its later ones, with no error.

Promise (R9, I5, I6): Follow has no gap, each key's changes come in order through merges, and applied in order they give what the key ends up as.
Steps: two chains on different nodes merge. A wallet is set to 1 before that, and to 2 after it. Saves then fill --feed-size on the merged chain's nodes. No fault.
Expected: the last change that a new reader has of the wallet is 2, or it has none. Comes: it has 1 alone, and exits with 0.
--control: the saves do not fill the feed.
"""
import json, os, subprocess, time
from lib import CONTROL, ENV, PICKET, Cluster, run, say


def story():
    with Cluster(6, 2, init=["--replicas=3"], flags=lambda _: ["--feed-size=32MiB"]) as c:
        say("members", c.members(0), c.members(1))
        conn = c.conn("n1", 30)
        conn.many([("SET", key, 1) for key in c.keys])
        c.must("settings", "--chains=1")
        c.must("status", "--wait=60s")
        conn.many([("SET", key, 2) for key in c.keys])
        for _ in range(10 if CONTROL else 500):
            conn.ask("SET", "save", os.urandom(100_000).hex())
        time.sleep(10)
        done = subprocess.run([PICKET, "feed", "--once", f"--addr=127.0.0.1:{c.ports['n1']}"], env=ENV, text=True, capture_output=True, timeout=60, check=True)
        seen = {key: value for line in done.stdout.splitlines() for _, key, value in json.loads(line)["changes"] if key in c.keys}
        say("the feed ends with", seen, "and the store has", conn.many([("GET", key) for key in c.keys]))
        return "1" in seen.values() and f"the reader's last change of a wallet is an overwritten one: {seen}"


run(story)
