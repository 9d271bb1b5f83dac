"""Writes down what one machine does during a run, as lines of JSON. It asks nothing of Picket but metrics and profiles."""
import collections
import contextlib
import http.client
import json
import os
import random
import re
import threading
import time
import urllib.request
from pathlib import Path
from typing import Any, Callable

import bare

SAMPLE_SECONDS = 2
METRICS_SECONDS = 10
PROFILE_SECONDS = 10
METRICS = re.compile(r"^picket_((?:keys|node_late|requests_|request_duration|reads_|small_keys_(?:bytes|missed_total)|replicas|errors"
                     r"|disk_(?:background|backlog|slow|sync|nearly)|clients_queued|entries_unc|tail_)\S*) (\S+)$", re.M)


class Record:
    """A file of events, each with its kind and its Unix time."""

    def __init__(self, file: Path) -> None:
        self.file, self.lock = open(file, "a", buffering=1), threading.Lock()

    def add(self, kind: str, **facts: Any) -> None:
        with self.lock:
            print(json.dumps({"kind": kind, "at": round(time.time(), 2), **facts}, separators=(",", ":")), file=self.file)


def background(work: Callable[..., None], *args: Any) -> None:
    threading.Thread(target=work, args=args, daemon=True).start()


def sleep_until(when: float) -> None:
    time.sleep(max(0, when - time.time()))


def fetch(url: str, timeout: float) -> bytes:
    """Returns a page, or nothing if it cannot be had."""
    with contextlib.suppress(OSError, http.client.HTTPException), urllib.request.urlopen(url, timeout=timeout) as page:
        return page.read()
    return b""


def text(path: str | Path) -> str:
    """Returns a file of /proc, or nothing if the kernel lacks it or its process has ended."""
    with contextlib.suppress(OSError):
        return Path(path).read_text()
    return ""


def process_ticks(pids: list[int]) -> list[int]:
    """Returns the processes' user and system time together, in hundredths of a second."""
    stats = [stat.rpartition(")")[2].split() for pid in pids if (stat := text(f"/proc/{pid}/stat"))]
    return [sum(int(stat[field]) for stat in stats) for field in (11, 12)]


def pids_named(name: str) -> list[int]:
    return [int(path.parent.name) for path in Path("/proc").glob("[0-9]*/comm") if text(path).strip() == name]


class Watch:
    """Samples the kernel's counters, and times a bare echo and a bare sync. report.py names the fields."""

    def __init__(self, record: Record, folder: Path, interface: str, tunnel: str) -> None:
        self.record, self.folder, self.interface = record, folder, interface
        self.picket: list[int] = []  # the processes that are measured
        self.tunnel = pids_named(tunnel)
        self.probes: dict[str, collections.deque[int]] = {"echo": collections.deque(), "sync": collections.deque()}
        device = folder.stat().st_dev
        self.device = f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat"

    def counters(self) -> dict[str, Any]:
        disk, room = text(self.device).split(), os.statvfs(self.folder)
        net = re.search(rf"^ *{re.escape(self.interface)}:(.*)", text("/proc/net/dev"), re.M)
        memory = dict(re.findall(r"(\w+): +(\d+)", text("/proc/meminfo")))
        return {
            "cpu": [int(ticks) for ticks in text("/proc/stat").split(maxsplit=9)[1:9]],
            "picket": process_ticks(self.picket), "tunnel": process_ticks(self.tunnel), "rig": process_ticks([os.getpid()]),
            "disk": [int(disk[field]) for field in (0, 2, 3, 4, 6, 7, 9)] if disk else [],
            "net": [int(net[1].split()[field]) for field in (0, 1, 8, 9)] if net else [],
            "pressure": [int(total[1]) // 1000 for kind in ("cpu", "io", "memory")
                         if (total := re.search(r"total=(\d+)", text(f"/proc/pressure/{kind}")))],
            "free_mb": room.f_bavail * room.f_frsize // 10**6, "cached_mb": int(memory["Cached"]) // 1000,
        }

    def sample(self) -> None:
        while True:
            sleep_until((time.time() // SAMPLE_SECONDS + 1) * SAMPLE_SECONDS)
            probes = {name: [queue.popleft() for _ in range(len(queue))] for name, queue in self.probes.items()}
            self.record.add("sample", **self.counters(), **probes)

    def probe(self, name: str, gap: float, once: Callable[[], Any]) -> None:
        """Times once again and again, in tens of microseconds. The gaps vary, so that it keeps step with nothing."""
        while True:
            time.sleep(random.uniform(0.5, 1.5) * gap)
            began = time.monotonic()
            try:
                once()
            finally:
                self.probes[name].append(round((time.monotonic() - began) * 1e5))

    def echoes(self, host: str, port: int) -> None:
        def echo() -> None:
            conn.sendall(b".")
            conn.recv(1)

        while True:
            with contextlib.suppress(OSError), bare.dial(host, port, bare.ECHO) as conn:
                self.probe("echo", 0.2, echo)
            time.sleep(1)

    def syncs(self) -> None:
        def sync() -> None:
            os.pwrite(descriptor, os.urandom(bare.PAGE), 0)
            os.fdatasync(descriptor)

        descriptor = os.open(self.folder / "bare-sync", os.O_WRONLY | os.O_CREAT)
        self.probe("sync", 0.5, sync)

    def metrics(self, admin: str) -> None:
        while True:
            sleep_until((time.time() // METRICS_SECONDS + 1) * METRICS_SECONDS)
            if page := fetch(f"{admin}/metrics", METRICS_SECONDS).decode():
                self.record.add("metrics", values={name: float(value) for name, value in METRICS.findall(page) if float(value)})


def take_profiles(admin: str, logs: Path, first: float, every: float) -> None:
    """Keeps a node's CPU profiles, named by when they began."""
    while True:
        sleep_until(first)
        began = time.time()
        if profile := fetch(f"{admin}/debug/pprof/profile?seconds={PROFILE_SECONDS}", 3 * PROFILE_SECONDS):
            (logs / f"{began:.0f}.prof").write_bytes(profile)
        first += every
