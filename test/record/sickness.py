"""Faults that aim at the star's commit (W3, V4), at stepping aside (A1 to A8) and at proofs of exit (L13)."""
import contextlib, glob, os, random, signal, subprocess, threading
from collections.abc import Callable, Iterator
from faults import Faults, nap, note, opt, pick, rnd, tally
from lib import nft, now


def threads(pid: int) -> list[int]:
    return [int(os.path.basename(path)) for path in glob.glob(f"/proc/{pid}/task/*")]


def watchers(pid: int) -> list[int]:
    found = []
    for path in glob.glob(f"/proc/{pid}/task/*/children"):
        with contextlib.suppress(OSError), open(path) as file:
            found += map(int, file.read().split())
    return found


class Sickness(Faults):
    def hang_disk(self, node: str, seconds: float) -> None:
        path = self.c.path(node)
        assert os.path.ismount(path) and os.major(os.stat(path).st_dev) == 7  # Only ever our own loop device.
        try:
            subprocess.run(["fsfreeze", "-f", path], check=True)
            nap(seconds)
        finally:
            subprocess.run(["fsfreeze", "-u", path])

    def stand_still(self, node: str, seconds: float) -> None:
        if process := self.c.running.get(node):
            process.send_signal(signal.SIGSTOP)
            nap(seconds)
            process.send_signal(signal.SIGCONT)

    def starve(self, node: str, seconds: float) -> None:
        """The node gets one core, at a low priority, beside a process that never rests."""
        if not (process := self.c.running.get(node)):
            return
        cores = os.sched_getaffinity(0)

        def place(on: set[int], nice: int) -> None:
            for thread in threads(process.pid) if process.poll() is None else []:
                with contextlib.suppress(OSError):
                    os.sched_setaffinity(thread, on)
                    os.setpriority(os.PRIO_PROCESS, thread, nice)

        place({max(cores)}, 12)
        subprocess.run(["taskset", "-c", str(max(cores)), "timeout", str(seconds), "sh", "-c", "while :; do :; done"])
        place(cores, 0)

    @contextlib.contextmanager
    def sick(self, nodes: list[str]) -> Iterator[None]:
        """The nodes are late, and never silent for a whole lease. Slow and stalling disks need EXT4."""
        between = random.uniform
        ways: dict[str, tuple[Callable[[str, float], None], tuple[float, float], tuple[float, float]]] = {  # how, for how long, how seldom
            "pauses": (self.stand_still, (.12, .35), (.1, .4)), "starved": (self.starve, (2, 2), (0, 0)),
            "slow disk": (self.hang_disk, (.05, .12), (0, 0)), "stalling disk": (self.hang_disk, (.3, 1.5), (.1, 1.5))}
        way = rnd.choice([w for w in ways if "disk" not in w or opt("EXT4", "")])
        strike, length, gap = ways[way]
        cured = threading.Event()

        def suffer(node: str) -> None:
            while not cured.wait(between(*gap)):
                strike(node, between(*length))

        note("sick:", way, *nodes)
        tally["sick: " + way] += 1
        jobs = [threading.Thread(target=suffer, args=[node]) for node in nodes]
        for job in jobs:
            job.start()
        try:
            yield
        finally:
            cured.set()
            for job in jobs:
                job.join()
            note("cured", *nodes)

    def are_aside(self) -> list[str]:
        return [n["name"] for n in self.c.status()["nodes"] if (n.get("quarantine") or {}).get("aside")]

    def at(self, nodes: list[str] | None, fault: Callable[[], object]) -> None:
        """Aims a fault at these nodes, or else at any."""
        if nodes:
            self.victims = lambda most=0: nodes
        try:
            fault()
        finally:
            vars(self).pop("victims", None)

    def aside(self) -> None:
        """One or two nodes are late. Another fault strikes as they leave or once they have, and one more as they return."""
        self.settle(25)
        nap(3)  # A node compares itself with its peers' last seconds.
        late = self.victims(pick(1, 1, 2))
        with self.sick(late):
            end = now() + pick(rnd.uniform(0, .5), 6, 6, 6)
            while not (left := self.are_aside()) and now() < end:
                nap(.05)
            note("aside:", *left)
            tally["faults begun with a node aside"] += bool(left)
            if rnd.random() < opt("RESHARD", .7):
                self.reshard()
            self.at(pick(late, None), pick(self.none, self.none, self.kill, self.kill4, self.term, self.cut, self.moment, self.moment, self.drain, self.blackout, self.behead))
        nap(rnd.uniform(0, 1.5))
        self.at(pick(late, None), pick(int, int, self.kill, self.pause, self.resets, *([self.power, self.powerall] if opt("EXT4", "") else [])))

    def behead(self) -> None:
        """A head's entries reach only some members, and then it dies. The next head may lack what the others have synced."""
        head, *rest = [n for n in self.chain() if n in self.all] or self.all
        if len(rest) < 2:
            return
        unfed = pick(rest[:1], rest[:1], rest[:2], rest[-1:], rest[:-1])
        note("behead", head, "unheard by", *unfed)
        self.rules(self.both([head], unfed))
        nap(rnd.uniform(.02, .3))
        dead = [head]
        self.stop(dead)
        nft()
        if rnd.random() < .4:
            nap(rnd.uniform(0, .15))
            dead.append(rnd.choice(rest))
            self.stop(dead[1:])
        nap(pick(0, .3, 1.5))
        self.start(dead)

    def crashes(self) -> None:
        """A node crashes and starts again at once, several times. Its watcher may be dead, or tell of the exit too late."""
        node = self.victims(1)[:1]
        for _ in range(rnd.randint(2, 4)):
            fate = pick(None, None, signal.SIGKILL, signal.SIGSTOP)
            with contextlib.ExitStack() as later:
                for pid in watchers(self.c.running[node[0]].pid) if fate else []:
                    with contextlib.suppress(ProcessLookupError):
                        later.callback(os.close, watcher := os.pidfd_open(pid))
                        signal.pidfd_send_signal(watcher, fate)
                        later.enter_context(contextlib.suppress(ProcessLookupError))
                        later.callback(signal.pidfd_send_signal, watcher, signal.SIGCONT)
                        note("watcher", fate.name)
                self.stop(node)
                self.start(node)
                nap(rnd.uniform(.1, 1.8))

    def count_in_logs(self) -> None:
        """Shows that the faults reached what they aim at."""
        for what in ("asks to step aside", "process has exited"):
            tally["logged: " + what] = sum(self.c.log(n).count(what) for n in self.all)
