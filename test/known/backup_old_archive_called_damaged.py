"""An archive of an earlier release (24e875b, built from the checkout in PICKET_SRC) stores recent changes, but no cut, since a chain is down. No file is lost, and `--check` calls
it damaged. In the control no chain is down, so it has a cut."""
from lib import *


def check(old):
    with Cluster(nodes=2, chains=2, init=["--replicas=1", "--min-replicas=1"], binary=old) as c:
        c.must("backup", folder := c.path("archive"))
        node, other = c.members(0)[0], c.members(1)[0]
        assert c.ask(node, "SET", c.keys[0], 1) == "OK"
        if not CONTROL:
            c.stop(other)
        c.running["archive"] = subprocess.Popen([old, "archive", folder, "--managers", c.managers], env=ENV, stdout=subprocess.DEVNULL)
        time.sleep(6)
        c.stop("archive", how=signal.SIGTERM)
        say(sorted(os.listdir(folder)))
        c.must("restore", folder, "--check")
        c.binary = PICKET
        code, said = c.picket("restore", folder, "--check")
        if code:
            return f"an archive that has lost nothing fails its check: {said.splitlines()[-1]}"


def story():
    with tempfile.TemporaryDirectory() as old:
        source = subprocess.run(["git", "archive", "24e875b"], cwd=os.environ.get("PICKET_SRC", "."), stdout=subprocess.PIPE, check=True).stdout
        subprocess.run(["tar", "x"], input=source, cwd=old, check=True)
        subprocess.run(["go", "build", "-trimpath", "-o", "old-picket", "./cmd/picket"], cwd=old, check=True)
        return check(old + "/old-picket")


run(story)
