"""Reads what run.py packed on one machine."""
import bisect
import collections
import json
import tarfile
from pathlib import Path
from typing import Any, Iterable

# The names of a sample's counters. Times are in hundredths of a second, but the disk's and the pressure's in thousandths.
COUNTERS = {
    "cpu": ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "stolen"),
    "picket": ("picket_user", "picket_system"), "tunnel": ("tunnel_user", "tunnel_system"), "rig": ("rig_user", "rig_system"),
    "disk": ("reads", "sectors_read", "read_ms", "writes", "sectors_written", "write_ms", "disk_busy_ms"),
    "net": ("bytes_in", "packets_in", "bytes_out", "packets_out"),
    "pressure": ("cpu_pressure_ms", "io_pressure_ms", "memory_pressure_ms"),
}


def quantile(values: Iterable[float], share: float) -> float:
    """Returns the least value that so large a share does not exceed, or NaN if there are none."""
    ordered = sorted(values)
    return ordered[max(0, -int(-share * len(ordered) // 1) - 1)] if ordered else float("nan")


def between(events: list[dict[str, Any]], begin: float, end: float) -> list[dict[str, Any]]:
    """Returns the events from the last before begin to the first after end, so that counters cover all of that time."""
    first, last = (bisect.bisect(events, when, key=lambda event: event["at"]) for when in (begin, end))
    return events[max(first - 1, 0):last + 1]


class Machine:
    def __init__(self, file: Path) -> None:
        with tarfile.open(file) as archive:
            self.files = {member.name: content.read() for member in archive if (content := archive.extractfile(member))}
        self.events: dict[str, list[dict[str, Any]]] = collections.defaultdict(list)
        for line in self.files.pop("record.jsonl").split(b"\n")[:-1]:
            event = json.loads(line)
            self.events[event["kind"]].append(event)
        self.about = self.events["machine"][0]
        self.host, self.role = self.about["host"], self.about["role"]
        self.results = [json.loads(content) for name, content in self.files.items() if name.endswith(".result")]

    def last(self, kind: str) -> float:
        """Returns when an event last happened, or infinity if it never did."""
        return max((event["at"] for event in self.events[kind]), default=float("inf"))

    def used(self, begin: float, end: float) -> collections.Counter[str]:
        """Returns how much each counter grew, and the seconds that this took."""
        samples = between(self.events["sample"], begin, end)
        first, last = samples[0], samples[-1]
        grown = collections.Counter({name: after - before for group, names in COUNTERS.items()
                                     for name, before, after in zip(names, first[group], last[group])})
        grown["ticks"] = sum(grown[name] for name in COUNTERS["cpu"])
        for process in ("picket", "tunnel", "rig"):
            grown[process] = grown[f"{process}_user"] + grown[f"{process}_system"]
        grown["seconds"] = last["at"] - first["at"]
        return grown

    def probes(self, name: str, begin: float, end: float) -> list[float]:
        """Returns the bare echoes or syncs that ended in that time, in milliseconds."""
        return [took / 100 for sample in between(self.events["sample"], begin, end)[1:] for took in sample[name]]

    def counted(self, begin: float, end: float) -> collections.Counter[str]:
        """Returns how much each of the node's metrics grew."""
        pages = between(self.events["metrics"], begin, end)
        if not pages:
            return collections.Counter()
        return collections.Counter({name: value - pages[0]["values"].get(name, 0) for name, value in pages[-1]["values"].items()})

    def profiles(self, begin: float, end: float) -> list[bytes]:
        return [content for name, content in self.files.items() if name.endswith(".prof") and begin <= int(name[:-5]) <= end]
