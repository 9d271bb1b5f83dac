"""A member dies, and the only spare node has little room. The copy takes it into its reserve, and every write that adds data gets NOSPACE.
A node with plenty of room is then added, but the replica is never moved to it. In the control both have room."""
from lib import *
from known_common import *


class SmallSpare(Cluster):
    def start(self, *names):
        if "n7" in names:
            os.mkdir(self.path("n7"))
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={400 if CONTROL else 128}M", "none", self.path("n7")], check=True)
        super().start(*names)

    def __exit__(self, *_):
        self.stop(*list(self.running))
        subprocess.run(["umount", self.path("n7")])
        super().__exit__()


def story():
    with SmallSpare(chains=1) as c:
        for i in range(92):
            assert insist(c, "n1", "SET", f"save:{i}", os.urandom(1 << 20)) == "OK"
        c.start("n7")
        until("the spare", lambda: len(c.status()["nodes"]) == 6)
        settle(c)
        c.stop(dead := next(n for n in NODES[1:] if n in c.members(0)))
        until("the repair", lambda: c.whole(without=[dead]), 90)
        say("members:", c.members(0), "| MiB free on n7:", shutil.disk_usage(c.path("n7")).free >> 20)
        c.start("n6")
        time.sleep(2)
        try:
            until("a purchase", lambda: c.ask("n1", "INCR", "coins") == 1, 25)
        except TimeoutError:
            return f"25 s after the repair a write gets {c.ask('n1', 'INCR', 'coins')!r}, with members {c.members(0)}; status: {c.problems()}"[:600]


run(story)
