"""One node of 283f004 cannot reach the managers, but reaches its peers and keeps its places. The managers are upgraded, and then
another node, which does not rejoin the first one's chains. The old release is built from the checkout in PICKET_SRC. The control cuts nothing."""
from lib import *


def story():
    with tempfile.TemporaryDirectory() as old:
        source = subprocess.run(["git", "archive", "283f004"], cwd=os.environ.get("PICKET_SRC", "."), stdout=subprocess.PIPE, check=True).stdout
        subprocess.run(["tar", "x"], input=source, cwd=old, check=True)
        subprocess.run(["go", "build", "-trimpath", "-o", "old-picket", "./cmd/picket"], cwd=old, check=True)
        with Cluster(chains=4, binary=old + "/old-picket") as c:
            apart, other = c.members(0)[:2]
            c.binary = PICKET
            c.cut([] if CONTROL else [(apart, m) for m in MANAGERS])
            for name in *MANAGERS, other:
                c.stop(name, how=signal.SIGTERM)
                c.start(name)
                time.sleep(2)
            try:
                until("it to rejoin", lambda: other in c.members(0), 15)
            except TimeoutError:
                return f"17 s after its restart {other} is not among {c.members(0)}"


run(story)
