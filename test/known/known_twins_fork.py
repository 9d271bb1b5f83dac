"""Every member of a chain is cut off from the managers, and runs on. Each is started again elsewhere, on an exact copy of its device,
with the same machine ID and --machine. The chain goes on from the copies, and the first five still serve its old values. The control stops the first five."""
from lib import *
from known_common import keep_inode


def story():
    with Cluster(chains=1) as c:
        until("a write", lambda: c.ask("n1", "SET", "k", "old") == "OK")
        names = c.nodes()
        firsts, twins = [n + "-first" for n in names], tempfile.mkdtemp(dir=c.dir)
        for name, first in zip(names, firsts):
            subprocess.run(["cp", "-a", "--sparse=always", c.path(name), twins], check=True)
            keep_inode(c.path(name), os.path.join(twins, name))
            c.running[first], c.ports[first], c.ports[name] = c.running.pop(name), c.ports[name], c.new_port()
        c.cut([(first, other) for first in firsts for other in MANAGERS + names])
        if CONTROL:
            c.stop(*firsts)
        c.path = lambda name: os.path.join(twins, name)
        c.start(*names)
        until("the copies to take a write", lambda: c.ask("n1", "SET", "k", "new") == "OK", 40)
        stale = [first for first in firsts if c.ask(first, "GET", "k") == "old"]
        return stale and f"{stale} serve the value before an acknowledged write"


run(story)
