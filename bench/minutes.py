"""Runs a workload for thirty minutes with the default settings, and reports every minute and where the nodes' time went."""
import contextlib
import itertools
import json
import os
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import report
from many import profiles
from rig import PICKET, Cluster, setting

ALONE_SECONDS, LOOK_SECONDS, PROFILE_SECONDS = 10, 5, 10
SLOW_SYNC_MS = 10
Result = dict[str, Any]


class Look(NamedTuple):
    """The counters at one moment. Those of the cores and the device include other programs."""
    time: float
    nodes_cpu: float
    cores: list[int]  # the ticks of this run's cores, as in /proc/stat
    written: int
    discarded: int
    segments: int  # the number of the first node's newest
    folders: dict[str, int]  # the first node's bytes, by folder
    live: int  # as the managers count it, with the request IDs
    free: int


def core_ticks() -> list[int]:
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    own = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    return [sum(int(row[column]) for row in rows if row[0] in own) for column in range(1, 9)]


def device_bytes(path: Path) -> tuple[int, int]:
    """Returns what has been written to the path's device, and discarded."""
    device = path.stat().st_dev
    with contextlib.suppress(OSError):
        counters = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
        return int(counters[6]) * 512, int(counters[13]) * 512
    return 0, 0


def folder_bytes(data: Path) -> dict[str, int]:
    """Counts a file that has several names once, under the first in the alphabet."""
    sizes: dict[str, int] = {}
    seen = set()
    for folder in sorted(path for path in data.iterdir() if path.is_dir()):
        for file in folder.rglob("*"):
            with contextlib.suppress(FileNotFoundError):
                if (stat := file.stat()).st_ino not in seen:
                    seen.add(stat.st_ino)
                    sizes[folder.name] = sizes.get(folder.name, 0) + stat.st_blocks * 512
    return sizes


def look(cluster: Cluster) -> Look:
    now, cpu, ticks = time.time(), sum(node.cpu_seconds() for node in cluster.nodes), core_ticks()
    data, room = cluster.nodes[0].dir / "data", os.statvfs(cluster.root)
    written, discarded = device_bytes(cluster.root)
    newest = max(int(segment.name[:10]) for segment in data.glob("log/*.log"))
    managers = ",".join(process.addr for process in cluster.processes if process.role == "manager")
    status = subprocess.run([PICKET, "status", "--all", "--json", "--managers", managers], capture_output=True).stdout
    live = sum(chain.get("bytes", 0) for chain in json.loads(status or "{}").get("chains", []))
    return Look(now, cpu, ticks, written, discarded, newest, folder_bytes(data), live, room.f_bavail * room.f_frsize)


def take_profile(cluster: Cluster, turn: int) -> None:
    host, port = cluster.nodes[turn % len(cluster.nodes)].addr.split(":")
    with contextlib.suppress(OSError), urllib.request.urlopen(f"http://{host}:{int(port) + 3}/debug/pprof/profile?seconds={PROFILE_SECONDS}") as page:
        (cluster.root / f"{time.time():.0f}.prof").write_bytes(page.read())


def sync_times(cluster: Cluster, start: float, end: float) -> str:
    took = sorted(1000 * took for ended, took in cluster.syncs if start <= ended < end) or [0]
    return f"{took[len(took) // 2]:.1f}; {took[len(took) * 99 // 100]:.1f}; {took[-1]:.0f}"


def nearest(looks: list[Look], moment: float) -> Look:
    return min(looks, key=lambda one: abs(one.time - moment))


def core_shares(first: Look, last: Look) -> dict[str, float]:
    ticks = [b - a for a, b in zip(first.cores, last.cores)]
    return {name: part / sum(ticks) for name, part in zip(("user", "nice", "system", "idle", "iowait", "irq", "softirq", "stolen"), ticks)}


def print_minutes(cluster: Cluster, result: Result, looks: list[Look]) -> None:
    print("| Minute | Kept | Reads, ms: p50; p99; worst | Writes | Seconds over the limit: reads; writes; of those, with a slow sync | A bare sync, ms: p50; p99; worst"
          " | µs of CPU an operation | Stolen, % | Largest node, GB | MB/s: the nodes wrote; the device took; it discarded | A node's folder; its live data, GB |")
    print("|--:|---|---|---|---|---|--:|--:|--:|---|---|")
    slowest_syncs = report.slowest_syncs(cluster, result)
    for number, minute in enumerate(result.get("minutes", [])):
        start = report.started(result) + minute["at_seconds"]
        first, last = nearest(looks, start), nearest(looks, start + 60)
        span = last.time - first.time
        samples = [sample for sample in cluster.samples if start <= sample.time < start + 60]
        seconds = list(zip(result["timeline"], slowest_syncs))[60 * number:60 * (number + 1)]
        late_reads, late_writes = ([sync for second, sync in seconds if not within(second[kind])] for kind in ("reads", "writes"))
        kept = {(True, True): "Both", (True, False): "Reads", (False, True): "Writes", (False, False): "Neither"}
        print("|", " | ".join([
            str(number + 1), kept[within(minute["reads"]), within(minute["writes"])],
            *("{p50_ms:.1f}; {p99_ms:.1f}; {max_ms:.0f}".format(**minute[kind]) for kind in ("reads", "writes")),
            f"{len(late_reads)}; {len(late_writes)}; {sum(sync > SLOW_SYNC_MS for sync in late_writes)}",
            sync_times(cluster, start, start + 60),
            f"{(last.nodes_cpu - first.nodes_cpu) / span * 60 / max(report.answered(minute), 1) * 1e6:.1f}",
            f"{100 * core_shares(first, last)['stolen']:.1f}",
            f"{max(sample.resident for sample in samples) / 1e9:.2f}",
            f"{(samples[-1].write_bytes - samples[0].write_bytes) / (samples[-1].time - samples[0].time) / 1e6:.0f}; "
            f"{(last.written - first.written) / span / 1e6:.0f}; {(last.discarded - first.discarded) / span / 1e6:.0f}",
            f"{sum(last.folders.values()) / 1e9:.1f}; {last.live / 1e9:.1f}"]), "|")


def within(latency: Result) -> bool:
    return 100 * latency["late"] <= latency["count"]


def print_third(name: str, cluster: Cluster, result: Result, first: Look, last: Look) -> None:
    cpu = (last.nodes_cpu - first.nodes_cpu) / (last.time - first.time) / result["ops_per_second"] * 1e6
    taken = [file.read_bytes() for file in cluster.root.glob("*.prof") if first.time <= int(file.stem) <= last.time]
    print(f"The {name} third: {cpu:.2f} µs an operation, and {last.segments - first.segments} segments of the log on a node.",
          "The cores:", ", ".join(f"{kind} {share:.1%}" for kind, share in core_shares(first, last).items()))
    print("  a node's folders at its end, in GB:", ", ".join(f"{folder} {size / 1e9:.2f}" for folder, size in last.folders.items()))
    for purpose, share in profiles.shares(taken).items():
        print(f"  {share * cpu:5.2f} µs  {purpose}")


def measure(workload: dict[str, object]) -> Callable[[Cluster, str], None]:
    def run(cluster: Cluster, name: str) -> None:
        cluster.start(cache=None)
        time.sleep(ALONE_SECONDS)
        print("A bare sync beside idle nodes, in ms (p50; p99; worst):", sync_times(cluster, 0, time.time()))
        looks: list[Look] = []
        turns = itertools.count()

        def keep_looking() -> None:
            looks.append(look(cluster))
            with open(cluster.root / "looks.jsonl", "a") as file:
                print(json.dumps(looks[-1]._asdict()), file=file)

        cluster.every(LOOK_SECONDS, keep_looking)
        bench = cluster.bench(**workload, duration="30m")
        bench.await_second(1)
        if not cluster.tls:
            cluster.every(2 * PROFILE_SECONDS, lambda: take_profile(cluster, next(turns)))
        result = bench.result()
        if setting("KEEP"):
            (cluster.root / "syncs.json").write_text(json.dumps(cluster.syncs[:]))
        report.summary(name, cluster, result)
        print_minutes(cluster, result, looks)
        start, third = report.started(result), result["seconds"] / 3
        for which, since in ("first", start), ("last", start + 2 * third):
            print_third(which, cluster, result, nearest(looks, since), nearest(looks, since + third))
        print(f"The disk had at least {min(one.free for one in looks) / 1e9:.1f} GB free.")
    return run
