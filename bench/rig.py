"""Starts a local cluster and its load, watches the nodes from outside, and removes it all again."""
import collections
import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

PICKET = Path(__file__).resolve().parent.parent / "bin" / "picket"
LAB = PICKET.with_name("picket-lab")
PEAK = 625_000
LEAST_FREE_DISK = float(os.environ.get("LEAVE_GB") or 2) * 1e9

# Sample is the nodes at one moment: the bytes that they have moved so far, the device's reads, and the largest one's resident memory.
# It also has the managers' CPU time, which `picket bench` cannot ask of every older build.
Sample = collections.namedtuple("Sample", "time read_bytes write_bytes device_reads resident managers_cpu")


class Failed(Exception):
    """A measurement could not be finished."""


def setting(name, default=None):
    return os.environ.get(name) or default


def seconds(duration):
    """Reads a duration in Go's notation, such as 1m30s."""
    units = {"ms": 0.001, "s": 1, "m": 60, "h": 3600}
    return sum(float(count) * units[unit] for count, unit in re.findall(r"([\d.]+)(ms|s|m|h)", duration))


def arguments(flags):
    """Turns save_bytes=256 into --save-bytes=256. A list repeats its flag, and None leaves it out."""
    return [f"--{flag.replace('_', '-')}" + ("" if value is True else f"={value}")
            for flag, values in flags.items()
            for value in (values if isinstance(values, list) else [values]) if value is not None]


def last_lines(path):
    return " | ".join(path.read_text(errors="replace").splitlines()[-3:])


class Process:
    """A node or a manager, from its entry in cluster.json."""

    def __init__(self, entry):
        self.name, self.role, self.pid, self.argv = entry["name"], entry["role"], entry["pid"], entry["argv"]
        self.addr, self.dir = entry["addr"], Path(entry["dir"])

    def proc(self, file):
        """Returns the numbers in a file of /proc by name, or none if the process has ended."""
        with contextlib.suppress(OSError):
            text = Path(f"/proc/{self.pid}/{file}").read_text()
            return {name: int(value) for name, value in re.findall(r"^(\w+):\s+(\d+)", text, re.MULTILINE)}
        return {}

    def cpu_seconds(self):
        with contextlib.suppress(OSError):
            user, system = Path(f"/proc/{self.pid}/stat").read_text().split()[13:15]
            return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")
        return 0

    def metric(self, name: str) -> float:
        """Returns one of a node's metrics that has no labels. It does not work with TLS."""
        host, port = self.addr.split(":")
        with urllib.request.urlopen(f"http://{host}:{int(port) + 3}/metrics") as page:
            return next(float(line.split()[1]) for line in page if line.startswith(f"picket_{name} ".encode()))

    def pin(self, cores):
        for thread in os.listdir(f"/proc/{self.pid}/task"):
            os.sched_setaffinity(int(thread), cores)

    def alive(self):
        """Says whether the process still holds its files. Its first thread can end long before its last."""
        with contextlib.suppress(OSError):
            status = Path(f"/proc/{self.pid}/status").read_text()
            return not (re.search(r"^State:\s+[ZX]", status, re.MULTILINE) and "Threads:\t1\n" in status)
        return False

    def send(self, ending):
        """Sends a signal, unless another program has come to have the process's ID."""
        with contextlib.suppress(OSError):
            if str(self.dir).encode() in Path(f"/proc/{self.pid}/cmdline").read_bytes():
                os.kill(self.pid, ending)

    def evict(self):
        """Asks the kernel to drop the process's files from the page cache."""
        for folder, _, files in os.walk(self.dir):
            for file in files:
                with contextlib.suppress(OSError), open(os.path.join(folder, file), "rb") as opened:
                    os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def stop(processes, ending=signal.SIGKILL):
    """Signals the processes all at once, and says whether they ended within a minute."""
    for process in processes:
        process.send(ending)
    deadline = time.time() + 60
    while any(process.alive() for process in processes) and time.time() < deadline:
        time.sleep(0.01)
    return time.time() < deadline


def device_reads(path):
    """Counts the reads of the device that holds a path, by every program, or returns 0 if it has no device."""
    device = os.stat(path).st_dev
    with contextlib.suppress(OSError):
        return int(Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()[0])
    return 0


def enter_own_network():
    """Runs this script again in a network namespace of its own, whose firewall it may change."""
    if not setting("IN_OWN_NETWORK"):
        os.execvpe("unshare", ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv], os.environ | {"IN_OWN_NETWORK": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


class Cluster:
    """A run of `picket dev` in a temporary folder. Leaving the `with` block ends every process and removes the folder."""

    def __init__(self, name):
        self.name, self.host, self.tls = name, setting("HOST", "127.0.0.77"), setting("TLS", "0") != "0"
        self.root = Path(tempfile.mkdtemp(prefix="picket-measure-"))
        self.dir = self.root / "cluster"
        self.children, self.processes, self.nodes, self.samples, self.results = [], [], [], [], []
        self.syncs = []  # when each bare fdatasync ended, and how long it took
        self.ended = threading.Event()

    def __enter__(self):
        self.signalled = None
        for ending in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            signal.signal(ending, self.interrupt)
        return self

    def interrupt(self, number, _):
        """Leaves the `with` block on the first signal. No signal may cut the cleaning up short."""
        first, self.signalled = self.signalled is None, number
        if first and not self.ended.is_set():
            raise SystemExit

    def __exit__(self, *_):
        self.ended.set()
        self.end_processes()
        if keep := setting("KEEP"):
            folder = Path(keep) / f"{self.name}-{time.strftime('%H%M%S')}"
            folder.mkdir(parents=True)
            for file in [*self.root.glob("*.*"), *self.dir.glob("*.log")]:
                shutil.copy(file, folder)
        shutil.rmtree(self.root, ignore_errors=True)
        if self.signalled:
            raise SystemExit(128 + self.signalled)

    def listed(self):
        manifest = self.dir / "cluster.json"
        return [Process(entry) for entry in json.loads(manifest.read_text())["processes"]] if manifest.exists() else []

    def spawn(self, argv, log, env=None, **options):
        with open(log, "a") as out:
            child = subprocess.Popen(argv, stdin=subprocess.DEVNULL, stdout=out, stderr=out, env=os.environ | (env or {}), **options)
        self.children.append(child)
        return child

    def start(self, cache, env=None, **flags):
        flags = dict(nodes=setting("NODES")) | flags
        flags |= dict(dir=self.dir, host=self.host, cache=setting("CACHE", cache), lease=setting("LEASE", "1s"), tls=self.tls or None)
        if round_trip := setting("ROUND_TRIP"):
            self.delay_peers(seconds(round_trip), nodes=int(flags["nodes"] or 5))
        log, deadline = self.root / "dev.log", time.time() + 120
        dev = self.spawn([setting("SERVER", PICKET), "dev", *arguments(flags)], log, env)
        while not re.search("^ready", log.read_text(), re.MULTILINE):
            if dev.poll() is not None or time.time() > deadline:
                raise Failed("the cluster did not start: " + last_lines(log))
            time.sleep(0.1)
        self.processes = self.listed()
        self.nodes = [process for process in self.processes if process.role == "node"]
        moved = {}  # by process ID, so that a node which was killed keeps its share
        self.every(0.2, lambda: self.sample(moved))
        self.every(0.02, self.time_sync)

    def start_anew(self, cache: str) -> None:
        """Puts an empty cluster in this one's place, and ends every other process that it has started."""
        self.end_processes()
        shutil.rmtree(self.dir)
        (self.root / "dev.log").unlink()
        self.start(cache)

    def end_processes(self) -> None:
        for child in self.children:
            child.kill()
        stop(self.processes + self.listed())
        for child in self.children:
            child.wait()

    def delay_peers(self, round_trip, nodes):
        """Has the firewall send all connections to the nodes' peer ports through a relay. Clients use other ports."""
        relay, ports = "127.0.0.99", ",".join(str(7002 + 4 * i) for i in range(nodes))
        subprocess.run(["nft", f"""flush ruleset; add table ip relay; add chain ip relay out {{ type nat hook output priority -100; }};
            add rule ip relay out ip saddr != {relay} tcp dport {{ {ports} }} dnat to {relay}"""], check=True)
        self.spawn([LAB, "relay", *arguments(dict(listen=relay, to=self.host, ports=ports, delay=f"{round_trip / 2}s"))], self.root / "relay.log")

    def restart(self, processes):
        for process in processes:
            process.pid = self.spawn(process.argv, self.dir / f"{process.name}.log", start_new_session=True).pid

    def every(self, period, action):
        """Repeats an action in the background for as long as the cluster runs."""
        def repeat():
            while not self.ended.wait(period):
                with contextlib.suppress(FileNotFoundError):  # the folder is being removed
                    action()
        threading.Thread(target=repeat, daemon=True).start()

    def sample(self, moved):
        for node in self.nodes:
            pid = node.pid
            if io := node.proc("io"):
                moved[pid] = io
        self.samples.append(Sample(
            time.time(),
            sum(io["read_bytes"] for io in moved.values()),
            sum(io["write_bytes"] - io["cancelled_write_bytes"] for io in moved.values()),
            device_reads(self.root),
            max(node.proc("status").get("VmRSS", 0) for node in self.nodes) * 1024,
            sum(process.cpu_seconds() for process in self.processes if process.role == "manager")))

    def time_sync(self):
        """Overwrites one page beside the nodes' files and syncs it. No write of theirs can be quicker."""
        file = os.open(self.root / "probe", os.O_WRONLY | os.O_CREAT)
        try:
            began = time.time()
            os.write(file, bytes(4096))
            os.fdatasync(file)
            self.syncs.append((time.time(), time.time() - began))
        finally:
            os.close(file)

    def view_changes(self, but_for: str = "created|opened") -> int:
        """Counts the times that the managers have issued views since the cluster was ready."""
        lines = [line for log in self.dir.glob("m?.log") for line in log.read_text(errors="replace").splitlines()]
        return sum("issued views" in line and not re.search(but_for, line) for line in lines)

    def bench(self, cores=None, **flags):
        """Starts `picket bench` with these flags, or with what the environment puts in their place."""
        flags = dict(warmup="10s", duration="45s") | flags
        for flag, name in dict(players="PLAYERS", rate="RATE", duration="FOR", warmup="WARMUP").items():
            flags[flag] = setting(name, flags.get(flag))
        if "job_rate" in flags:  # a job keeps its proportion to the rest
            flags["job_rate"] *= float(flags["rate"]) / PEAK
        flags |= dict(addr=self.nodes[0].addr, managers=",".join(p.addr for p in self.processes if p.role == "manager"))
        env = {}
        if self.tls:
            secrets = self.dir / "secrets"
            flags |= dict(tls_ca=secrets / "ca" / "ca.crt", certs=secrets / "admin")
            env["PICKET_PASSWORD"] = (secrets / "password").read_text().strip()
        return Bench(self, flags, env, cores)

    def require_correct_ledgers(self):
        if not all(result["ledger"]["correct"] for result in self.results):
            raise Failed("the ledger is not correct")


class Bench:
    """A run of `picket bench`."""

    def __init__(self, cluster, flags, env, cores):
        self.cluster = cluster
        self.log, self.out = (cluster.root / f"bench{len(cluster.children)}.{kind}" for kind in ("log", "json"))
        self.duration = seconds(flags["duration"])
        runs = flags.get("steps", 1) + len(flags.get("then", []))
        self.deadline = time.time() + seconds(setting("LIMIT", "30m")) + runs * (seconds(flags["warmup"]) + self.duration)
        taskset = ["taskset", "-c", ",".join(map(str, cores))] if cores else []
        self.child = cluster.spawn([*taskset, PICKET, "bench", *arguments(flags | dict(out=self.out)), *setting("FLAGS", "").split()], self.log, env)

    def running(self):
        """Waits a moment, and says whether the run goes on. It ends one that is out of time or of disk."""
        time.sleep(0.02)
        full = shutil.disk_usage(self.cluster.root).free < LEAST_FREE_DISK
        if self.child.poll() is None and (full or time.time() > self.deadline):
            self.child.kill()
            self.child.wait()
            with open(self.log, "a") as log:
                print("stopped:", "the disk is nearly full" if full else "LIMIT has passed", file=log)
        return self.child.poll() is None

    def await_second(self, second):
        """Returns once the measurement has run for so many seconds."""
        while not re.search(rf"^ *{second} s ", self.log.read_text(), re.MULTILINE):
            if not self.running():
                raise Failed(f"the run ended before second {second}: {last_lines(self.log)}")

    def result(self):
        """Waits for the end. A run that was stopped during its final check still has its figures."""
        if file := setting("PROFILE"):
            self.await_second(5)
            host, port = self.cluster.nodes[0].addr.split(":")
            urllib.request.urlretrieve(f"http://{host}:{int(port) + 3}/debug/pprof/profile?seconds={max(self.duration - 10, 1):.0f}", file)
        while self.running():
            pass
        if not self.out.exists():
            raise Failed(last_lines(self.log))
        result = json.loads(self.out.read_text())
        for run in result.setdefault("then", []):
            run["ledger"] = result["ledger"]
        self.cluster.results.append(result)
        return result
