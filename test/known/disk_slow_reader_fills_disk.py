"""Promise (docs/storage.md "Garbage in blob files"): blob files take 1.4 to 1.7 times their live bytes, up to twice on a mostly
empty disk, and "an emptied file is removed once no reader may need it".
Steps: a node on a disk of 1.5 GB has 20 MB of saves, and a hash of 100 MB with no large value in it. One client starts an HGETALL of
the hash, and reads it steadily at 200 KB a second. Meanwhile the same 200 saves are overwritten, 2 GB in all, at 40 MB a second at most.
Expected: the overwritten saves are removed, since they were written after the read began and it cannot need them. Every SET is taken.
What comes: no blob file is removed while the read is open. The disk fills, and every chain of the node answers NOSPACE.
The control has no reader."""
import contextlib, os, socket, subprocess, tempfile, time
from lib import CONTROL, Cluster, encode, now, run, say
import glob, threading


def story():
    root = tempfile.mkdtemp()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1500M", "x", root], check=True)
    try:
        with Cluster(nodes=1, chains=4, init=["--replicas=1"], root=root) as c:
            w, done = c.conn("n1", 60), threading.Event()
            for i in range(0, 200000, 1000):
                assert w.ask("HSET", "catalog", *(x for j in range(i, i + 1000) for x in (f"item{j}", "d" * 500))) == 1000

            def read_steadily():
                with socket.socket() as s, contextlib.suppress(OSError):
                    s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
                    s.connect(("127.0.0.1", c.ports["n1"]))
                    s.sendall(encode("HGETALL", "catalog"))
                    while not done.wait(0.25) and s.recv(50000):
                        pass

            def blob_mb():
                total = 0
                for path in glob.glob(c.path("n1") + "/data/blobs/*.blob"):
                    with contextlib.suppress(OSError):
                        total += os.path.getsize(path)
                return total // 10**6

            if not CONTROL:
                threading.Thread(target=read_steadily, daemon=True).start()
                time.sleep(1)
            for lap in range(100):
                began = now()
                refused = [r for r in w.many([("SET", f"save:{i}", "s" * 100000) for i in range(200)]) if r != "OK"]
                if lap % 10 == 9:
                    say(f"{20 * (lap + 1)} MB of saves written; the blob files take {blob_mb()} MB")
                if any(str(r).startswith("NOSPACE") for r in refused):
                    time.sleep(15)  # Time for any sweep to catch up.
                    answers = c.each_chain("n1", "INCRBY", 1)
                    if full := [a for a in answers if str(a).startswith("NOSPACE")]:
                        return (f"20 MB of live saves take {blob_mb()} MB of blob files beside one slow reader; 15 s after the last save, "
                                f"{len(full)} of {len(answers)} chains answer an INCRBY with: {full[0]}")
                time.sleep(max(0, began + 0.5 - now()))
            done.set()
    finally:
        subprocess.run(["umount", "-l", root])
        os.rmdir(root)


run(story)
