"""Another process fills the disks while `picket restore --tag` puts back a player of over 8 MiB. The chain's other players are then refused, reads included,
until there is room again. docs/storage.md: a full disk refuses only writes that add data. In the control the disks keep their room."""
from lib import *
from backup_common import *


def story():
    root = "/mnt"  # Only this script sees the mount.
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=3g", "disk", root], check=True)
    with Cluster(nodes=3, chains=1, init=["--replicas=3"], root=root) as c:
        for i in range(60):
            assert insist(c, "n1", "SET", f"{{ann}}:save:{i}", os.urandom(1 << 20)) == "OK"
        assert c.ask("n1", "SET", "{bob}:wallet", 100) == "OK"
        c.must("backup", c.path("backup"))
        filler = os.open(c.path("filler"), os.O_CREAT | os.O_WRONLY)

        def leave(mebibytes):
            disk = os.statvfs(root)
            os.posix_fallocate(filler, os.fstat(filler).st_size, disk.f_bavail * disk.f_frsize - (mebibytes << 20))

        head = c.members(0)[0]
        restore = c.running["restore"] = subprocess.Popen([PICKET, "restore", c.path("backup"), "--tag={ann}", "--managers", c.managers],
                                                          env=ENV, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while "restored" not in str(c.ask(head, "GET", "{bob}:wallet")) and restore.poll() is None:
            pass
        if not CONTROL:
            c.send(signal.SIGSTOP, "n1", "n2", "n3")
            leave(100)
            time.sleep(1)
            c.send(signal.SIGCONT, "n1", "n2", "n3")
        reply = insist(c, "n1", "GET", "{bob}:wallet", seconds=15)
        os.ftruncate(filler, 0)
        assert restore.wait(100) == 0 and insist(c, "n1", "GET", "{bob}:wallet") == "100"
        if reply != "100":
            return f"until the disks have room again, another player's GET gets {reply!r}"


run(story)
