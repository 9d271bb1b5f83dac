"""A node is stopped, and something else takes its disk down to 46 MiB free. It misses 150,000 DELs. On its return it fills the disk, stops,
and often cannot start again. docs/storage.md says that catching up is put off instead. In the control it misses nothing."""
from known_common import *
import hashlib

FREE = int(os.environ.get("FREE", 46))


class OneSmallDisk(Cluster):
    def start(self, *names):
        if "n3" in names and not os.path.ismount(self.path("n3")):
            os.mkdir(self.path("n3"))
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200M", "none", self.path("n3")], check=True)
        super().start(*names)

    def __exit__(self, *_):
        self.stop(*list(self.running))
        subprocess.run(["umount", self.path("n3")])
        super().__exit__()

    def free(self):
        return shutil.disk_usage(self.path("n3")).free >> 20


def story():
    with OneSmallDisk(nodes=3, chains=1, init=["--replicas=3"]) as c:
        conn, keys = c.conn("n1", 30), ["{p}" + hashlib.sha512(b"%d" % i).hexdigest() for i in range(150_000)]
        for at in range(0, len(keys), 1000):
            conn.many([("SET", key, 1) for key in keys[at:at + 1000]])
        c.stop("n3", how=signal.SIGTERM)
        with open(c.path("n3/ballast"), "wb") as f:
            os.posix_fallocate(f.fileno(), 0, (c.free() - FREE) << 20)
        time.sleep(2)
        for at in range(0, 0 if CONTROL else len(keys), 1000):
            assert conn.many([("DEL", key) for key in keys[at:at + 1000]]) == [1] * 1000
        for attempt in range(2):
            c.start("n3")
            lowest, end = FREE, now() + 12
            while now() < end and not c.died():
                lowest = min(lowest, c.free())
                time.sleep(0.02)
            say("n3 had", lowest, "MiB free at least, and has", c.free(), "| stopped:", c.died(), "| members:", c.members(0))
            if not c.died():
                return "n3 filled its disk and stopped once" if attempt else None
            say(c.log("n3").strip().splitlines()[-1][-110:])
            c.stop("n3")
        return "n3 filled its own disk, and stops at each start"


run(story)
