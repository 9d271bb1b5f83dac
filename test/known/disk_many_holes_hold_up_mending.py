"""All three replicas lose a table of 100,000 keys, and n2 its list of keys too. Those keys are gone. n2 gives up a save behind them as well,
of which the others have good copies. It must be mended within seconds. In the control n2 keeps its list."""
from lib import *
from known_common import *

KEYS, WAIT, ALL, SAVE = 100000, int(os.environ.get("WAIT", 20)), ["n1", "n2", "n3"], "gold" * 1000


def story():
    with Cluster(3, 2, init=["--replicas=3"]) as c:
        assert insist(c, "n1", "SET", "{p}~save", SAVE) == "OK"
        time.sleep(2)
        c.stop(*ALL, how=signal.SIGINT)  # A clean stop writes a table.
        c.start(*ALL)
        for at in range(0, KEYS, 2000):
            assert insist(c, "n1", "MSET", *(w for i in range(at, at + 2000) for w in (f"{{p}}:{i:07}", "recent-"))) == "OK"
        settle(c)
        c.stop(*ALL, how=signal.SIGINT)
        for n in ALL:
            for table in files_with(c.path(n + "/data/state"), "recent-"):
                os.remove(table)
                if n == "n2" and not CONTROL:
                    os.remove(table.replace(".sst", ".keys"))
        c.start(*ALL)
        time.sleep(8)
        began = now()
        while now() < began + WAIT:
            with contextlib.closing(c.conn("n2")) as conn:
                reply = conn.many([("PICKET", "DIRECT"), ("GET", "{p}~save")])[1]
            if reply == SAVE:
                return say(f"mended after {now() - began:.1f} s")
            time.sleep(0.5)
        return f"after {WAIT} s n2 has not mended a save that two others have: {str(reply)[:100]}"


run(story)
