"""Promise: writes resume within 10 s once a majority of managers returns.
While one manager is down, two of five nodes are replaced by the book: added, drained, stopped, declared lost and forgotten (--die: they crash, and spares take over).
Well after that, a second manager and one node die, and the first manager comes back with its disk. --control stops that manager only after the replacements."""
import signal, sys, time
from lib import CONTROL, Cluster, MANAGERS, now, run, say, until


def story():
    with Cluster(nodes=5, chains=8) as c:
        time.sleep(3)
        if not CONTROL:
            c.stop("m2")
        for old, new in (("n1", "n6"), ("n2", "n7")):
            c.start(new)
            time.sleep(4)
            if "--die" in sys.argv:
                c.stop(old)
                until("the repair", lambda: c.whole(without=[old]))
                time.sleep(12)
                continue
            c.must("node", "drain", old)
            c.stop(old, how=signal.SIGTERM)
            until("lost", lambda: c.picket("node", "lost", old)[0] == 0)
            until("forget", lambda: c.picket("node", "forget", old)[0] == 0)
        time.sleep(5)
        if CONTROL:
            c.stop("m2")
        time.sleep(20)
        assert c.whole()
        say("before:", c.problems()[:40], "; witnesses", max(l for m in MANAGERS for l in c.log(m).splitlines() if "changing the witnesses" in l).split("to=")[1])
        c.stop("m1", "n4")
        time.sleep(3)
        c.start("m2")
        failing = lambda: [r for r in c.each_chain("n5", "INCR") if not isinstance(r, int)]
        began = now()
        while (bad := failing()) and now() < began + 45:
            time.sleep(0.2)
        say(f"{now() - began:.1f} s after the majority returned, {len(bad)} of 8 chains refuse writes", bad[:1])
        if now() - began > 10:
            say(c.problems())
            c.start("m1")
            say("writes resume %.1f s after the third manager starts" % until("writes", lambda: not failing()))
            return f"two of three managers and four of five witnesses run, but {len(bad)} of 8 chains took no write for 45 s"


run(story)
