"""A member is away for longer than the log and the feed reach. A small hash, unchanged meanwhile, is in a bad block of a table on the other
four, but for one field in a newer table. The member returns with its good copy, which is never used. In the control little is written while it is away."""
from lib import *
from known_common import files_with, flip

NODES = ["n1", "n2", "n3", "n4", "n5"]
SAVE = "mark" * 100


class SmallDisks(Cluster):
    """On these the log has 8 MiB. On a large disk it has 1 GiB."""
    def start(self, *names):
        for name in names:
            if name in NODES and not os.path.ismount(self.path(name)):
                os.mkdir(self.path(name))
                subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128M", "none", self.path(name)], check=True)
        super().start(*names)

    def __exit__(self, *_):
        self.stop(*list(self.running))
        subprocess.run(["umount", *map(self.path, NODES)])
        super().__exit__()


def story():
    with SmallDisks(chains=1) as c:
        assert c.ask("n1", "HSET", "save", "game", SAVE) == 1
        c.stop(*NODES, how=signal.SIGINT)  # A clean stop writes a table.
        c.start(*NODES)
        c.must("status", "--wait=60s")
        assert c.ask("n1", "HSET", "save", "level", 2) == 1
        c.stop("n5", how=signal.SIGTERM)
        conn = c.conn("n1", 30)
        for _ in range(1 if CONTROL else 400):
            conn.many([("SET", f"k{k}", "x" * 900) for k in range(100)])
        c.stop(*NODES[:4], how=signal.SIGINT)
        for node in NODES[:4]:
            for table in files_with(c.path(node + "/data/state"), SAVE):
                flip(table, SAVE)
        c.start(*NODES)
        try:
            say("served after", until("the save", lambda: c.ask("n1", "HGET", "save", "game") == SAVE, 20), "s; values mended:", c.log("n1").count("mended a chain"))
        except TimeoutError:
            say(c.status()["chains"][0])
            return f"20 s after the good copy came back: {c.ask('n1', 'HGET', 'save', 'game')}"


run(story)
