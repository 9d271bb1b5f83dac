"""`picket restore --tag` of a player with over 8 MiB is killed halfway, and so are all the chain's members. Every other player of that chain is then refused, reads
included, until someone runs the command again.
docs/backup.md: one player is restored "while the cluster serves"; promise 4: whole chains serve. In the control it is not killed."""
from lib import *
from backup_common import *


def story():
    with Cluster(chains=1) as c:
        for i in range(60):
            assert insist(c, "n1", "SET", f"{{ann}}:save:{i}", os.urandom(1 << 20)) == "OK"
        assert c.ask("n1", "SET", "{bob}:wallet", 100) == "OK"
        c.must("backup", c.path("backup"))
        members = c.members(0)
        head = members[0]
        restore = subprocess.Popen([PICKET, "restore", c.path("backup"), "--tag={ann}", "--managers", c.managers],
                                   env=ENV, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        if not CONTROL:
            while "restored" not in str(c.ask(head, "GET", "{bob}:wallet")) and restore.poll() is None:
                pass
            restore.kill()
            c.stop(*members)
            c.start(*members)
        restore.wait(100)
        if (reply := insist(c, "n1", "GET", "{bob}:wallet", seconds=10)) != "100":
            return f"10 s after the command died, another player's GET gets {reply!r}; status: {c.problems()}"[:600]


run(story)
