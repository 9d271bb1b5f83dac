"""A new reader of the feed gets a key's older changes after its newer ones, if a node returns just as it starts.

Promise (R9, I5, picket feed --help): each key's lines come in order, through splits and merges.
Steps: counters rise, and their chain splits. A node of the source alone stops, so its feed does not age. The split ages out on the others.
The node starts again, while `picket feed --once` is started again and again from afar.
Expected: each counter's values only rise. Comes: the target's newest values, and then the source's from before the split, with exit code 0.
--control: the readers start only once the node is a member again.
"""
import contextlib, json, signal, subprocess, threading, time
from lib import CONTROL, ENV, PICKET, Cluster, run, say, until
from petrel_lib import far

KEYS = [f"wallet{i}" for i in range(8)]


def story():
    with Cluster(6, 1, init=["--replicas=3"], flags=lambda _: ["--feed-retention=30s"]) as c:
        def write(node):
            conn = c.conn(node, 30)
            with contextlib.suppress(OSError):
                while True:
                    conn.many([("INCR", key) for key in KEYS])
                    time.sleep(.5)
        c.conn("n1").many([("INCR", key) for key in KEYS])
        c.must("settings", "--chains=2")
        c.must("status", "--wait=60s")
        until("chains on different nodes", lambda: c.whole() and not set(c.members(0)) & set(c.members(1)), 20)
        away, entry = c.members(0)[-1], c.members(1)[0]
        threading.Thread(target=write, args=[entry], daemon=True).start()
        group = c.new_port()
        far(c, group, .25)
        c.stop(away, how=signal.SIGTERM)
        time.sleep(42)
        say("members", c.members(0), c.members(1), "without", away)

        if CONTROL:
            c.start(away)
            until("its return", lambda: away in c.members(0))
        readers = []
        for i in range(70):
            if i == 55 and not CONTROL:
                c.start(away)
            feed = [PICKET, "feed", "--once", f"--addr=127.0.0.1:{c.ports[entry]}"]
            readers.append(subprocess.Popen(feed, env=ENV, stdout=open(c.path(f"reader{i}"), "w"), group=group))
            time.sleep(.15)
        wrong = []
        for i, reader in enumerate(readers):
            code, seen = reader.wait(60), {key: [] for key in KEYS}
            for line in open(c.path(f"reader{i}")):
                for _, key, value in json.loads(line)["changes"]:
                    seen[key].append(int(value))
            wrong += [f"{key} goes from {a} to {b}, and the exit code is {code}" for key, s in seen.items() for a, b in zip(s, s[1:]) if b <= a][:1]
        say("members", c.members(0), c.members(1))
        return wrong and f"{len(wrong)} of {len(readers)} readers got changes out of order: {wrong[0]}"


run(story)
