"""Promise (docs/storage.md "A full disk", docs/runbook.md "PicketDiskNearlyFull"): on a nearly full disk "reads, deletes and repeated
TXNs go on". The node keeps a reserve for its own compactions, and stops only "if another program takes the reserve too".
Steps: a node on a disk of 1000 MB is filled with small values until it answers NOSPACE. As the runbook says, the operator deletes
data: a few keys a second. Every 10 s one client, up to four, starts an HGETALL of a hash of 100 MB, and reads it steadily at 400 KB a second.
Expected: the node keeps running, and takes the deletes.
What comes: after each delete the node rewrites all its tables, but each open read keeps the old ones. Nothing checks for room,
so a compaction runs the disk out, and the node exits with "no space left on device".
The control has no readers."""
import contextlib, os, shutil, socket, subprocess, tempfile, time
from lib import CONTROL, Cluster, encode, run, say
import threading


def story():
    root = tempfile.mkdtemp()

    class OnSmallDisk(Cluster):
        def path(self, name):
            return os.path.join(root, name) if name == "n1" else super().path(name)

    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1000M", "x", root], check=True)
    try:
        with OnSmallDisk(nodes=1, chains=4, init=["--replicas=1"]) as c:
            w, done, players = c.conn("n1", 60), threading.Event(), 0
            for i in range(0, 200000, 1000):
                assert w.ask("HSET", "catalog", *(x for j in range(i, i + 1000) for x in (f"item{j}", "d" * 500))) == 1000
            refusals = 0
            while refusals < 5:  # for five seconds on end
                if w.ask("MSET", *(x for j in range(200) for x in (f"{{p{players}}}:{j}", "v" * 900))) == "OK":
                    players, refusals = players + 1, 0
                else:
                    refusals += 1
                    time.sleep(1)
            say("nearly full, with", shutil.disk_usage(root).free >> 20, "MB free")

            def read_steadily():
                with socket.socket() as s, contextlib.suppress(OSError):
                    s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
                    s.connect(("127.0.0.1", c.ports["n1"]))
                    s.sendall(encode("HGETALL", "catalog"))
                    while not done.wait(0.1) and s.recv(40000):
                        pass

            for second in range(60):
                if second in (0, 10, 20, 30) and not CONTROL:
                    threading.Thread(target=read_steadily, daemon=True).start()
                time.sleep(1)
                answers = [c.ask("n1", "DEL", f"{{p{(second * 20 + i) % players}}}:{second}") for i in range(20)]
                if second % 5 == 4:
                    say(shutil.disk_usage(root).free >> 20, "MB free; DEL gives", answers[-1])
                if c.died():
                    return "the node has exited, though no other program uses its disk: " + c.log("n1").strip().splitlines()[-1][-250:]
            done.set()
    finally:
        subprocess.run(["umount", "-l", root])
        os.rmdir(root)


run(story)
