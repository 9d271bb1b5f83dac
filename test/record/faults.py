"""The faults that run.py draws from, and its settings."""
import collections, contextlib, fcntl, os, random, shutil, signal, struct, subprocess, threading, time
from concurrent.futures import ThreadPoolExecutor
from lib import ENV, MANAGERS, PICKET, nft, now, slot
from trades_lib import skew


def opt(name, default):
    return type(default)(os.environ.get(name, default))


NODES, CHAINS, SECONDS, SEED, OUT = opt("NODES", 7), opt("CHAINS", 8), opt("DURATION", 90), opt("SEED", random.randrange(10**6)), os.path.abspath(opt("OUT", "ci-logs/record"))
rnd, pick, nap = random.Random(SEED), lambda *v: rnd.choice(v), time.sleep
TLS, events = "-tls" in opt("GEN", ""), []
tally = collections.Counter()


def note(*words):
    events.append((time.time(), " ".join(map(str, words))))


class Faults:
    """Each fault is undone before it returns, and leaves one true copy of each chain and two managers' disks."""

    aim = None

    def __init__(self, c):
        self.c, self.all, self.old = c, [f"n{i + 1}" for i in range(NODES)], set()

    def chain(self):
        chains = self.c.status()["chains"]
        if self.aim is not None:
            chains = [c for c in chains if c["slots"][0] <= slot(self.aim) <= c["slots"][1]]
        return list(rnd.choice(chains)["members"]) if chains else self.all[:5]

    def victims(self, most=2):
        m = [n for n in self.chain() if n in self.all] or self.all
        k = min(rnd.randint(1, most), len(m))
        return pick(m[:k], m[-k:], rnd.sample(m, k))

    def a_while(self):
        nap(pick(rnd.uniform(0, .4), rnd.uniform(.4, 1.4), rnd.uniform(1, 2.5), rnd.uniform(2, 5)))

    def rules(self, pairs, verb="drop", way=""):
        p = self.c.ports
        nft(f"ct mark {p[x]} ct original proto-dst {p[y]}-{p[y] + 3} {way} {verb}" for x, y in pairs)

    def both(self, a, b):
        return [p for x in a for y in b if x != y for p in ((x, y), (y, x))]

    def stop(self, names, how=signal.SIGKILL):
        note(how.name, *names)
        self.c.stop(*names, how=how)

    def start(self, names):
        note("start", *names)
        self.c.start(*names)

    def kill(self, most=2):
        v = self.victims(most)
        self.stop(v)
        self.a_while()
        self.start(v)

    def kill4(self):
        self.kill(4)

    def term(self):
        v = self.victims(pick(1, 1, 2))
        self.stop(v, signal.SIGTERM)
        nap(pick(0, 0, 2))
        self.start(v)

    def pause(self):
        v = self.victims(pick(1, 2, 4))
        note("pause", *v)
        self.c.send(signal.SIGSTOP, *v)
        self.a_while()
        note("resume")
        self.c.send(signal.SIGCONT, *v)

    def stutter(self):
        v = self.victims(2)
        note("stutter", *v)
        for _ in range(6):
            self.c.send(signal.SIGSTOP, *v)
            nap(rnd.uniform(.05, 1.1))
            self.c.send(signal.SIGCONT, *v)
            nap(rnd.uniform(.002, .2))

    def cut(self):
        v = self.victims(pick(1, 2, 3))
        rest = [n for n in self.all if n not in v]
        kind, pairs = pick(("all", self.both(v, rest + MANAGERS)), ("nodes", self.both(v, rest)), ("managers", self.both(v, MANAGERS)),
                           ("one", self.both(v[:1], [rnd.choice(rest)])), ("out", [(x, y) for x in v for y in rest + MANAGERS]),
                           ("in", [(y, x) for x in v for y in rest]), ("with m1", self.both(v + ["m1"], rest + MANAGERS[1:])),
                           ("random", rnd.sample(self.both(self.all, self.all), NODES)))
        verb, way = pick("drop", "drop", "drop", "reject with tcp reset", "numgen random mod 100 lt 30 drop"), pick("", "", "ct direction reply", "ct direction original")
        note("cut", *v, "from", kind, verb, way)
        self.rules(pairs, verb, way)
        self.a_while()
        nap(pick(0, 2))
        note("heal")
        nft()

    def resets(self):
        note("resets")
        for _ in range(12):
            self.rules(rnd.sample(self.both(self.all, self.all), 6), "reject with tcp reset", pick("", "ct direction reply"))
            nap(.03)
            nft()
            nap(rnd.uniform(0, .4))

    def disk(self):
        """An old or empty disk, while every chain is whole."""
        if not self.settle(25) or any(len(ch["members"]) < 5 for ch in self.c.status().get("slotless_chains") or []):
            return
        v = self.victims(opt("DISKS", 2))
        self.stop(v)
        for n in v:
            path = self.c.path(n)
            if n in self.old and rnd.random() < .7:
                note("old disk", n)
                shutil.rmtree(path)
                os.rename(path + ".old", path)
                self.old.remove(n)
            elif n not in self.old and rnd.random() < .6:
                note("copy disk", n)
                shutil.copytree(path, path + ".old")
                self.old.add(n)
            else:
                note("wipe", n)
                self.c.wipe(n)
        self.a_while()
        self.start(v)

    def manager(self):
        m = self.c.status()["leader"] or "m1"
        self.stop([m])
        if rnd.random() < .3 and self.settled:
            note("wipe", m)
            self.c.wipe(m)
        pick(self.kill, self.pause, self.cut, self.a_while)()
        self.start([m])
        self.settle(25)

    def moment(self):
        """The managers lose their majority while a member is being replaced."""
        v, ms = self.victims(2), rnd.sample(MANAGERS, pick(2, 2, 3))
        how = pick("kill", "pause", "cut", "term")
        note("moment:", how, *v)
        {"kill": lambda: self.stop(v), "term": lambda: self.c.send(signal.SIGTERM, *v), "pause": lambda: self.c.send(signal.SIGSTOP, *v),
         "cut": lambda: self.rules(self.both(v, self.all + MANAGERS))}[how]()
        nap(pick(rnd.uniform(0, .1), rnd.uniform(.5, 1.3), rnd.uniform(1, 4)))
        frozen = rnd.random() < .4
        note("no majority", *ms, "paused" if frozen else "killed")
        self.c.send(signal.SIGSTOP, *ms) if frozen else self.c.stop(*ms)
        def back():
            note("back", *v)
            {"kill": lambda: self.start(v), "term": lambda: (self.c.stop(*v), self.start(v)), "pause": lambda: self.c.send(signal.SIGCONT, *v), "cut": nft}[how]()
        early = rnd.random() < .5
        nap(rnd.uniform(2, 5))
        if early:
            back()
            nap(2)
        note("majority")
        self.c.send(signal.SIGCONT, *ms) if frozen else self.c.start(*ms)
        if not early:
            nap(rnd.uniform(1, 6))
            back()

    def drain(self):
        if NODES > 5:
            n = rnd.choice(self.all)
            note("drain", n, self.c.picket("node", "drain", n, "--no-wait")[0])
            pick(self.a_while, self.kill, self.moment, self.pause)()
            nap(2)
            for _ in range(20):
                if self.c.picket("node", "drain", n, "--undo")[0] == 0:
                    break
                nap(.5)
            note("undrained", n)

    def blackout(self):
        v = self.all + pick([], MANAGERS)
        self.stop(v, pick(signal.SIGKILL, signal.SIGKILL, signal.SIGTERM))
        for n in rnd.sample(v, len(v)):
            self.c.start(n)
            nap(rnd.uniform(0, .3))
        note("all started")

    def settings(self):
        s = pick("--lease=" + pick("500ms", "1s", "2s"), "--replicas=" + pick("3", "4", "5", "5"))
        note("settings", s, self.c.picket("settings", s)[0])
        pick(self.a_while, self.kill, self.pause)()

    def probe(self, nodes, seconds, kinds):
        """Asks each node about each chain's own key, over and over. Returns when each (node, chain, kind) was served."""
        end, served, errors = now() + seconds, {}, {}
        def ask(job):
            node, chain, kind = job
            words = {"read": ("GET", "{%s}clean" % self.c.keys[chain]), "write": ("INCR", self.c.keys[chain]), "feed": ("PICKET", "FEED", chain, "NEWEST")}[kind]
            served[job] = []
            while now() < end:
                began, reply = now(), self.c.ask(node, *words)
                if isinstance(reply, Exception):
                    errors[job] = reply
                else:
                    served[job].append((began, now()))
                nap(.25)
        jobs = [(n, ch, k) for n in nodes for ch in range(CHAINS) for k in kinds]
        with ThreadPoolExecutor(len(jobs)) as pool:
            list(pool.map(ask, jobs))
        return served, errors

    def outage(self):
        """No majority, and then silent members, judged at every node that runs."""
        if not self.settle(30):
            return
        nap(3)
        ms, v, how = rnd.sample(MANAGERS, 2), self.victims(2), pick("kill", "pause", "cut")
        note("outage: no majority", *ms)
        self.c.stop(*ms)
        nap(1.5)
        s = self.c.status()
        chains = [next(ch for ch in s["chains"] if ch["slots"][0] <= slot(k) <= ch["slots"][1]) for k in self.c.keys]
        moving = [any(m["slots"][0] <= slot(k) <= m["slots"][1] for m in s.get("moves") or []) for k in self.c.keys]
        note(how, *v, "of", [c["members"] for c in chains])
        {"kill": lambda: self.stop(v), "pause": lambda: self.c.send(signal.SIGSTOP, *v), "cut": lambda: self.rules(self.both(v, self.all + MANAGERS))}[how]()
        nap(2)
        rest = [n for n in self.all if n not in v]
        served, errors = self.probe(rest, 5, ["read", "write"] + ([] if opt("RESHARD", .7) else ["feed"]))
        for (node, ch, kind), times in served.items():
            members = chains[ch]["members"]
            short = len(members) < 5 or set(v) & set(members)
            if (times or (node, ch, kind) in errors) and bool(times) == bool(short and kind == "write"):
                note("in a move:" if moving[ch] else "ODD", kind, "at", node, "chain", ch, members, "served", len(times), errors.get((node, ch, kind)))
        note("majority")
        self.c.start(*ms)
        note("writes everywhere after", "%.1f" % self.serving(rest))
        {"kill": lambda: self.start(v), "pause": lambda: self.c.send(signal.SIGCONT, *v), "cut": nft}[how]()

    def frozen(self):
        """No majority amid moves, and no other fault: every node must serve everything."""
        if not self.settle(30) or self.c.picket("status", "--wait=20s")[0]:
            return
        self.reshard()
        ms = rnd.sample(MANAGERS, pick(2, 3))
        note("frozen", *ms)
        self.c.stop(*ms)
        nap(1.5)
        for (node, ch, kind), error in list(self.probe(self.all, 3, ["read", "write"])[1].items())[:4]:
            note("ODD", kind, "at", node, "slot", slot(self.c.keys[ch]), error)
        note("majority")
        self.c.start(*ms)

    def serving(self, nodes, anywhere=False):
        began, left = now(), [(n, k) for n in (self.all if anywhere else nodes) for k in self.c.keys]
        while left and now() < began + 20:
            with ThreadPoolExecutor(32) as pool:
                replies = list(pool.map(lambda j: [r for r in (self.c.ask(j[0], "INCR", j[1]), self.c.ask(j[0], "GET", j[1])) if isinstance(r, Exception)], left))
            served = {j[1] for j, r in zip(left, replies) if anywhere and not r}
            left, errors = [j for j, r in zip(left, replies) if r and j[1] not in served], [r for r in replies if r]
        if left:
            note("ODD: not served", left[:5], errors[:5], self.c.problems())
        return now() - began

    def lasting(self):
        """A fault that stays, while the managers have their majority: every chain must go on by itself."""
        if not self.settle(30):
            return
        v = self.victims(pick(1, 2, 3, 4))
        rest = [n for n in self.all if n not in v]
        how = pick("kill", "pause", "all", "nodes", "out", "in", "managers", "one")
        note("lasting", how, *v)
        pairs = {"all": self.both(v, rest + MANAGERS), "nodes": self.both(v, rest), "out": [(x, y) for x in v for y in rest + MANAGERS], "in": [(y, x) for x in v for y in rest],
                 "managers": self.both(v, MANAGERS), "one": self.both(v[:1], rest[:1])}
        self.stop(v) if how == "kill" else self.c.send(signal.SIGSTOP, *v) if how == "pause" else self.rules(pairs[how])
        nap(1)
        note("writes everywhere after", "%.1f" % (1 + self.serving(rest[1:] if how == "one" else rest, how in ("nodes", "in", "out"))))
        nap(3)
        self.start(v) if how == "kill" else self.c.send(signal.SIGCONT, *v) if how == "pause" else nft()
        note("undone")

    def operate(self):
        """An operator's command runs beside another fault."""
        words = pick(["purge"], ["verify"], ["backup", self.c.path("backup")])
        note(*words[:1])
        job = subprocess.Popen([PICKET, *words, "--managers", self.c.managers], env=ENV, text=True, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        nap(rnd.uniform(0, 1))
        pick(self.kill, self.pause, self.cut, self.term, self.none, self.none)()
        job.kill()
        said = job.communicate()[0]
        shutil.rmtree(self.c.path("backup"), ignore_errors=True)
        note("ODD" if "differ" in said else "", words[0], "ended", job.returncode, repr(said[-150:]))

    def lost(self):
        """A node is wiped and declared lost, and comes back new."""
        if self.settle(25):
            n = self.victims(1)[:1]
            self.stop(n)
            self.c.wipe(*n)
            nap(rnd.uniform(0, 2))
            note("lost", *n, self.c.picket("node", "lost", *n, timeout=60)[0])
            self.old.discard(n[0])
            shutil.rmtree(self.c.path(n[0]) + ".old", ignore_errors=True)
            pick(self.a_while, self.a_while, lambda: (nap(6), note("forget", self.c.picket("node", "forget", *n)[0])))()
            self.start(n)

    def rebuild(self):
        """Every manager loses its disk, and the views are rebuilt from the nodes."""
        if self.settle(25):
            shutil.rmtree(self.c.path("m2.old"), ignore_errors=True)  # A folder from before a rebuild is refused.
            self.stop(MANAGERS)
            self.c.wipe(*MANAGERS)
            pick(self.a_while, self.a_while, self.pause)()
            self.start(MANAGERS)
            nap(2)
            note("rebuild", self.c.picket("manager", "rebuild", timeout=60))
            self.settle(30)

    def swap(self):
        """Two nodes come back at each other's addresses."""
        a, b = v = rnd.sample(self.all, 2)
        self.stop(v, pick(signal.SIGKILL, signal.SIGTERM))
        note("swap")
        self.c.ports[a], self.c.ports[b] = self.c.ports[b], self.c.ports[a]
        nap(pick(0, 1))
        self.start(v)

    def oldmanager(self):
        """One manager comes back on an old disk, perhaps while the leader is away."""
        self.stop(["m2"])
        path = self.c.path("m2")
        if os.path.exists(path + ".old") and rnd.random() < .7:
            note("old disk m2")
            shutil.rmtree(path)
            shutil.copytree(path + ".old", path)
        else:
            shutil.rmtree(path + ".old", ignore_errors=True)
            shutil.copytree(path, path + ".old")
        other = pick("m1", "m3")
        self.stop([other])
        self.start(["m2"])
        pick(self.kill, self.pause, self.cut)()
        self.start([other])
        self.settle(25)

    def hot(self):
        """Faults aimed at the hot key's chain."""
        self.aim = "h0"
        pick(self.kill, self.term, self.pause, self.stutter, self.cut, self.cut, self.resets, self.moment, self.drain)()

    def isolate(self):
        v = self.victims(1)
        note("isolate", *v)
        self.rules(self.both(v, self.all + MANAGERS))
        nap(3)
        nft()
        self.settle(25)

    def down(self):
        """A node stays away through other faults, so that its chains are short and their writes run in batches."""
        n = self.victims(1)[:1]
        self.stop(n)
        self.all.remove(*n)
        nap(3)
        for _ in range(4):
            pick(self.term, self.stutter, self.resets, self.none, self.pause)()
            nap(2)
        self.all.append(*n)
        self.start(n)

    def rolling(self):
        self.settle(30)
        self.stop([rnd.choice(self.all)], signal.SIGTERM)
        self.start([n for n in self.all if n not in self.c.running])

    def reshard(self):
        """Asks for another number of chains, or splits one, and returns while the moves are under way."""
        chains = self.c.status()["chains"]
        if chains and rnd.random() < .15:
            ch = rnd.choice(chains)
            words = ["chain", "split", str(ch["id"]), "--at", str(rnd.randint(*ch["slots"]))]
        else:
            words = ["settings", "--chains=" + rnd.choice([n for n in opt("SIZES", "1 2 3 5 8 12 16 24").split() if int(n) != len(chains)])]
        note(*words, "from", len(chains), "exit", self.c.picket(*words)[0])
        tally["reshard"] += 1
        nap(pick(rnd.uniform(0, .3), rnd.uniform(0, 1), rnd.uniform(0, 2.5)))

    def mount(self, n):
        path = self.c.path(n)
        if not os.path.exists(path + ".img"):
            subprocess.run(f"truncate -s {opt('EXT4', '') if n in self.all else '64M'} {path}.img && mkfs.ext4 -q -m0 -d {path} {path}.img", shell=True, check=True)
        subprocess.run(["mount", "-o", "loop,commit=60,noauto_da_alloc", path + ".img", path], check=True)

    def power(self, v=None):
        """A power cut: what was not synced is lost. It needs EXT4, which gives each process a file system of its own."""
        v = v or self.victims(4)
        note("power cut", *v)
        self.c.send(signal.SIGSTOP, *v)
        for n in v:
            fd = os.open(self.c.path(n), os.O_RDONLY)
            assert os.path.ismount(self.c.path(n)) and os.major(os.fstat(fd).st_dev) == 7  # Only ever our own loop device.
            fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2))
            os.close(fd)  # EXT4_IOC_SHUTDOWN, with no flush
        self.c.stop(*v)
        for n in v:
            subprocess.run(["umount", self.c.path(n)], check=True)
            self.mount(n)
        nap(pick(0, 0, 1.5))
        self.start(v)

    def powerall(self):
        self.power(self.all + pick([], MANAGERS, MANAGERS))

    def full(self):
        """Another program fills a node's disk, to below its reserve. It needs EXT4."""
        n = self.victims(1)[0]
        assert os.path.ismount(self.c.path(n))
        filler, left = self.c.path(n) + "/lost+found/filler", pick(12, 20, 30) << 20
        note("fill", n, "to", left >> 20, "MiB free")
        with open(filler, "w") as f, contextlib.suppress(OSError):
            os.posix_fallocate(f.fileno(), 0, shutil.disk_usage(filler).free - left)
        nap(rnd.uniform(2, 6))
        os.remove(filler)
        note("freed")
        nap(.3)
        self.revive([n])

    def stall(self):
        """Disks hang for a while. It needs EXT4."""
        v = self.victims(2)
        assert all(os.path.ismount(self.c.path(n)) and os.major(os.stat(self.c.path(n)).st_dev) == 7 for n in v)
        note("disks hang", *v)
        try:
            for n in v:
                subprocess.run(["fsfreeze", "-f", self.c.path(n)], check=True)
            self.a_while()
            nap(pick(0, 1, 3))
        finally:
            for n in v:
                subprocess.run(["fsfreeze", "-u", self.c.path(n)])
        note("disks go on")

    def snipe(self):
        """Strikes the head or tail of a move's source or target, again and again while moves last."""
        for _ in range(4):
            s = self.c.status()
            chains = {ch["id"]: ch["members"] for ch in s["chains"] + (s.get("slotless_chains") or [])}
            ends = [chains[m[side]][end] for m in s.get("moves") or [] for side in ("from", "to") for end in (0, -1) if chains.get(m[side])]
            if not ends:
                self.reshard()
                continue
            v = [rnd.choice(ends)]
            tally["strikes on a move's head or tail"] += 1
            self.victims = lambda most=0: v
            pick(self.kill, self.pause, self.cut, self.cut, self.term)()
            del self.victims
            self.settle(20)

    def revive(self, names):
        for n in set(names) & set(self.c.died()):
            note("stopped by itself:", n, repr(self.c.log(n)[-300:]))
            self.c.running.pop(n)
            self.c.start(n)

    def damage(self):
        """Bytes go bad in the files of one or two nodes, while they are stopped."""
        if not self.settle(25):
            return
        v = self.victims(2)
        self.stop(v, pick(signal.SIGKILL, signal.SIGTERM))
        for n in v:
            files = [p for d, _, names in os.walk(self.c.path(n)) if "damaged" not in d and "aside" not in d for p in (os.path.join(d, x) for x in names) if os.path.getsize(p) > 20000]
            for p in rnd.sample(files, min(len(files), pick(1, 2, 4))):
                with open(p, "r+b") as f:
                    size = len(f.read().rstrip(b"\0"))
                    for _ in range(pick(1, 3)):
                        f.seek(rnd.randrange(max(1, size - 8)))
                        f.write(rnd.randbytes(8))
                note("damage", p[len(self.c.dir):])
        self.start(v)

    def snapshot(self, n):
        path = self.c.path(n)
        shutil.rmtree(path + ".old", ignore_errors=True)
        shutil.copytree(path, path + ".old")
        self.old.add(n)

    def oldall(self):
        """Every node dies at once, amid moves, and up to DISKS of them come back old or empty. It needs NODES=5."""
        if not self.settle(25) or self.c.picket("status", "--wait=15s")[0]:
            return
        self.reshard()
        s = self.c.status()
        self.stop(self.all)
        chains = lambda s: s["chains"] + (s.get("slotless_chains") or [])
        true = [n for n in self.all if all(n in ch["members"] or not ch["members"] for ch in chains(s) + chains(self.c.status()))]
        keep = true and rnd.choice(true)
        v = rnd.sample([n for n in self.all if n != keep], rnd.randint(1, opt("DISKS", 2))) if keep else []
        for n in self.all:
            if n in v and n in self.old and rnd.random() < .8:
                note("old disk", n)
                self.c.wipe(n)
                shutil.copytree(self.c.path(n) + ".old", self.c.path(n))
            elif n in v and n in self.old:
                note("wipe", n)
                self.c.wipe(n)
            else:
                self.snapshot(n)
        for n in v + [n for n in self.all if n not in v]:
            self.c.start(n)
            nap(rnd.uniform(0, .4))
        note("all started")
        end = now() + 40
        while v and not self.c.whole() and now() < end:  # A chain that one of these disks lacks waits for the operator's word on it (C3).
            for n in set(v) & {n for ch in chains(self.c.status()) if "empty folders" in ch.get("problem", "") for n in ch.get("waiting_for") or []}:
                note("lost", n, self.c.picket("node", "lost", n)[0])
            nap(.3)
        self.settle(max(0, end - now()))

    def region(self):
        """One region of three is lost, with its manager. It needs REGIONS=1."""
        r = rnd.randrange(3)
        v = [n for n in self.all + MANAGERS if int(n[1:]) % 3 == r]
        how = pick("kill", "pause", "cut", "cut")
        note("region", how, *v)
        {"kill": lambda: self.stop(v), "pause": lambda: self.c.send(signal.SIGSTOP, *v), "cut": lambda: self.rules(self.both(v, [n for n in self.all + MANAGERS if n not in v]))}[how]()
        note("writes everywhere after", "%.1f" % self.serving([n for n in self.all if n not in v]))
        self.a_while()
        note("region back")
        {"kill": lambda: self.start(v), "pause": lambda: self.c.send(signal.SIGCONT, *v), "cut": nft}[how]()

    def upgrade(self, old, new):
        """From the old release: roll forward, partly back, forward again, and then upgrade beside a fault."""
        everyone = rnd.sample(self.all + MANAGERS, NODES + 3)
        back = rnd.sample(everyone, 3)
        for binary, names in ((new, everyone), (old, back), (new, back)):
            self.c.binary = binary
            for n in names:
                note("roll to", "the old" if binary == old else "the new")
                tally["roll"] += 1
                self.stop([n], pick(signal.SIGKILL, signal.SIGTERM))
                self.start([n])
                pick(self.pause, self.resets, self.a_while, int)()
                self.settle(20)
        job = threading.Thread(target=lambda: note("upgrade", self.c.picket("upgrade")))
        job.start()
        nap(rnd.uniform(0, .1))
        pick(self.kill, self.cut, self.pause)()
        job.join()
        self.settle(20)
        note("upgrade", self.c.picket("upgrade"))

    def clocks(self):
        """Fewer than half of the nodes have a wrong time of day, through another fault."""
        wrong, by = self.victims((NODES - 1) // 2), pick(-1, 1) * pick(30, 600, 7200, 400 * 86400)
        note("clocks of", *wrong, "off by", by)
        for n in wrong:
            skew(self.c.running[n].pid, by)
        nap(2)
        pick(self.none, self.kill, self.pause, self.cut, self.moment, self.term)()
        nap(2)
        for n in wrong:
            skew(self.c.running[n].pid, 0)
        note("clocks right")

    def none(self):
        nap(3)

    def settle(self, seconds):
        began = now()
        while not (ok := self.c.whole()) and now() < began + seconds:
            nap(.3)
        self.settled = ok and not self.c.problems()
        note("whole" if ok else "NOT WHOLE " + self.c.problems(), f"after {now() - began:.1f}")
        if ok and not TLS and (took := self.serving(self.all)) > 3:
            note("every node served only after", "%.1f" % took)
        return ok


