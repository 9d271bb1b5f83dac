"""Picket's own commands, run beside the load and after it."""
import json, os, random, subprocess, threading, time
from concurrent.futures import ThreadPoolExecutor
from faults import OUT, TLS, nap, note, pick, rnd
from lib import ENV, PICKET, Cluster, until
from recover_lib import lose


class Tools:
    """TOOLS=1: `picket feed`, `picket backup` and `picket archive` run beside the faults. The checker reads what they give."""

    def __init__(self, c):
        self.c, self.going, self.backups, self.broken, self.jobs = c, True, [], [], []
        self.log = open(os.path.join(OUT, "tools.txt"), "w")
        self.lines = open(os.path.join(OUT, "feed.jsonl"), "w")
        self.feed = ["feed", "--addr", ",".join(f"127.0.0.1:{c.ports[n]}" for n in c.nodes()), "--cursors", c.path("cursors")]
        self.feed += ["--tls-ca", os.environ["CA"]] if TLS else []
        self.threads = [threading.Thread(target=f, daemon=True) for f in (self.follow, self.back_up, self.archive)]
        for t in self.threads:
            t.start()

    def spawn(self, *words, out=None):
        self.jobs.append(job := subprocess.Popen([PICKET, *words], env={**ENV, "TMPDIR": self.c.dir}, stdin=subprocess.DEVNULL, stdout=out or self.log, stderr=self.log))
        return job

    def follow(self):
        while self.going:
            job = self.spawn(*self.feed, out=self.lines)
            nap(random.uniform(1, 8))
            job.terminate()
            job.wait(30)
            nap(random.choice([0, 0, 6]))

    def back_up(self):
        while self.going:
            began = time.time()
            code = self.spawn("backup", path := self.c.path(f"backup{began}"), "--managers", self.c.managers).wait()
            note("backup exit", code, "after %.1f" % (time.time() - began))
            if code == 0:
                self.backups.append((path, began, time.time()))
            nap(random.uniform(2, 14))

    def archive(self):
        self.archiver, self.began = self.spawn("archive", self.c.path("archive"), "--every=1s", "--managers", self.c.managers), time.time()

    def finish(self):
        self.going, ended = False, time.time()
        for t in self.threads:
            t.join(60)
        if code := self.spawn(*self.feed, "--once", out=self.lines).wait(90):
            self.broken.append(f"picket feed --once exited with {code}")
        nap(max(0, ended + 4 - time.time()))
        if self.archiver.poll() is not None:
            self.broken.append("the archive has stopped")
        self.archiver.terminate()
        self.archiver.wait(30)
        jobs = [([p], a, b) for p, a, b in self.backups] + [([self.c.path("archive")], ended, time.time())]
        for t in (int(random.uniform(self.began + 20, ended)) for _ in range(8)):
            jobs.append(([self.c.path("archive"), "--to", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(t))], t - 60, t + 1))
        def export(job):
            with open(name := os.path.join(OUT, "export-%d-%d.jsonl" % (job[1] * 1000, job[2] * 1000)), "w") as out:
                if code := self.spawn("export", *job[0], out=out).wait(90):
                    self.broken.append(f"export of {job[0]} exited with {code}")
                    os.remove(name)
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(export, {j[1:]: j for j in jobs}.values()))
        return self.broken

    def restore(self, repeat):
        """Restores a backup of mid-run into a new cluster, and then a lost chain from the archive. The checker reads what each serves."""
        if self.backups:
            path, began, ended = rnd.choice(self.backups)
            logs = os.environ.pop("KEEP_LOGS")
            with Cluster(3, pick(1, 3, 7), init=["--replicas=3"]) as new:
                new.must("restore", path)
                dump(new, began, ended, "whole")
            os.environ["KEEP_LOGS"] = logs
        self.c.must("status", "--wait=60s")
        began = time.time()
        lose(self.c, rnd.choice(self.c.status()["chains"])["id"])
        restored = set()

        def restore_the_lost():  # The managers may learn of one chain's loss later than of another's.
            for chain in {ch["id"] for ch in self.c.status()["chains"] if ch.get("lost")} - restored:
                code, said = self.c.picket("restore", self.c.path("archive"), f"--chain={chain}")
                note("restore of chain", chain, "exit", code, repr(said[-200:]))
                restored.add(chain)
            if restored and self.c.whole():
                give_up_lost_feeds(self.c)
            return self.c.picket("status", "--wait=3s")[0] == 0

        try:
            until("the restored chains to serve", restore_the_lost, 90)
        finally:
            note("status after the restores:", self.c.problems() or "clean", "; unwritable:", [ch["id"] for ch in self.c.status()["chains"] if not ch["writable"]],
                 "; lost and slotless:", [ch["id"] for ch in self.c.status().get("slotless_chains") or [] if ch.get("lost")])
        dump(self.c, began, time.time(), "chain")
        repeat()


def give_up_lost_feeds(c: Cluster) -> None:
    """A retired chain has nothing to restore. If one is lost too, this does what the status says."""
    for node in sorted({n for ch in c.status().get("slotless_chains") or [] if ch.get("lost") for n in ch["members"]}):
        c.stop(node)
        until(f"{node} to count as lost", lambda: c.picket("node", "lost", node)[0] == 0, 20)
        c.start(node)
        until("whole chains", c.whole)
        note("declared lost, for a retired chain:", node)


def dump(c, began, ended, name):
    """Writes every tag as `picket export` would. It must show one instant between the two times."""
    conn, tags, cursor = c.conn("n1", 30), set(), None
    while cursor != "0":
        cursor, keys = conn.ask("PICKET", "SCAN", cursor or 0, "COUNT", 1000, "MATCH", "{[^k]*")
        tags.update(key[: key.index("}") + 1] for key in keys)
    nap(17)  # A restored transfer that waits for held goods may take 15 s.
    with open(os.path.join(OUT, "export-%d-%d-%s.jsonl" % (began * 1000, ended * 1000, name)), "w") as out:
        for tag in tags:
            out.writelines(json.dumps(list(map(str, words))) + "\n" for words in conn.ask("TAGEXPORT", tag))
