"""A node has less room than its tables take, and a small table that lies across them all has a bad block. To cut that out fills the
disk, and the node stops, at every start. That takes 2 GB of tables if the reserve is left alone, so here another file takes
much of the reserve. The control flips no bit."""
from lib import *
from known_common import *

MARK = "mark" * 100


class SmallDisk(Cluster):
    def start(self, *names):
        if "n1" in names and not os.path.ismount(self.path("n1")):
            os.mkdir(self.path("n1"))
            subprocess.run(["mkfs.ext4", "-qm0", self.path("n1.img"), "4G"], check=True, stdout=subprocess.DEVNULL)
            subprocess.run(["mount", "-o", "loop", self.path("n1.img"), self.path("n1")], check=True)
        super().start(*names)

    def __exit__(self, *_):
        self.stop(*list(self.running))
        subprocess.run(["umount", self.path("n1")])
        super().__exit__()


def story():
    with SmallDisk(nodes=1, chains=1, init=["--replicas=1"]) as c:
        settle(c)
        for batch in range(200):
            assert insist(c, "n1", "MSET", *(w for k in range(3000) for w in (f"{{p}}:{batch:03}{k:04}", "x" * 1000))) == "OK"
        c.must("purge")  # The tables are now compacted.
        assert insist(c, "n1", "MSET", *(w for k in range(100) for w in (f"{{p}}:new{k}", MARK))) == "OK"
        settle(c)
        c.stop("n1", how=signal.SIGINT)
        for table in [] if CONTROL else files_with(c.path("n1/data/state"), MARK):
            flip(table, MARK)
        with open(c.path("n1/other"), "wb") as other:
            os.posix_fallocate(other.fileno(), 0, shutil.disk_usage(c.path("n1")).free - (450 << 20))
        for _ in range(3):
            c.start("n1")
            try:
                until("the node to stop", c.died, 10)
            except TimeoutError:
                return None
        return "the node has stopped at each of three starts: " + c.log("n1").strip().splitlines()[-1][-200:]


run(story)
