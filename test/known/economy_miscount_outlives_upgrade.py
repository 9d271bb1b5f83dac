"""283f004 leaves a hash with a wrong count, and with a due field that never goes, if 128 fields of 1 MiB run out together.
The cluster is then upgraded, and the hash stays so. The old release is built from the checkout in PICKET_SRC. In the control the fields are smaller."""
from lib import *
from known_common import *

SAVES = [f"slot{i}" for i in range(128)]


def story():
    with tempfile.TemporaryDirectory() as old:
        source = subprocess.run(["git", "archive", "283f004"], cwd=os.environ.get("PICKET_SRC", "."), stdout=subprocess.PIPE, check=True).stdout
        subprocess.run(["tar", "x"], input=source, cwd=old, check=True)
        subprocess.run(["go", "build", "-trimpath", "-o", "old-picket", "./cmd/picket"], cwd=old, check=True)
        with Cluster(nodes=1, chains=1, init=["--replicas=1"], binary=old + "/old-picket") as c:
            db = c.conn("n1", 30)
            for name in SAVES:
                db.ask("HSET", "{p}:saves", name, os.urandom((1 << 20) - (1000 if CONTROL else 0)))
            db.ask("HSET", "{p}:saves", "kept", 1)
            due = int(time.time() * 1000) + 3000
            db.many([("SET", f"small:{i}", 1, "PXAT", due - 1) for i in range(120)])  # After these, the head deletes 128 things at a time.
            db.many([("HPEXPIREAT", "{p}:saves", due, "FIELDS", 1, name) for name in SAVES])
            time.sleep(8)
            c.stop("n1", how=signal.SIGINT)
            c.binary = PICKET
            c.start("n1")
            insist(c, "n1", "SET", "up", 1)
            time.sleep(3)
            if (count := c.ask("n1", "HLEN", "{p}:saves")) != 1:
                return f"HLEN says {count}, for a hash that should have one field"


run(story)
