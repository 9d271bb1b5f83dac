#!/usr/bin/env python3
"""Works out where the time went in a run on many machines, from what run.py packed. It exits with 0 only if every ledger is correct."""
import argparse
import collections
import csv
import json
import re
import statistics
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any, Callable

import outcomes
import profiles
import timeline
from archive import Machine, between, quantile
from table import show, spread, spread_heading

SECTOR = 512
STALL_MS = 250  # a second in which a cell's slowest request took this long is a bad one


def percent(used: collections.Counter[str], *names: str) -> float:
    return 100 * sum(used[name] for name in names) / max(used["ticks"], 1)


@dataclass
class Cell:
    generator: Machine
    nodes: list[Machine]
    live_bytes: int  # in one copy
    seconds: list[timeline.Span]
    calm: timeline.Span  # the seconds before any fault

    def p99(self, kind: str) -> float:
        return self.calm.latencies[kind].ms(0.99)


@dataclass
class Phase:
    name: str
    begin: float
    cells: list[Cell]
    ends: dict[str, float]  # by host, for the nodes: when each one, or its cell, had finished

    def end(self, share: float) -> float:
        return quantile(self.ends.values(), share)

    def nodes(self) -> list[Machine]:
        return [node for cell in self.cells for node in cell.nodes]


class Run:
    def __init__(self, folder: Path, picket: str) -> None:
        machines = sorted(map(Machine, folder.rglob("*.tar.xz")), key=lambda machine: machine.about["index"])
        self.managers, self.nodes, self.generators = ([machine for machine in machines if machine.role == role]
                                                      for role in ("manager", "node", "generator"))
        self.machines = machines
        self.observer = next((machine for machine in machines if machine.role == "observer" and machine.events["faults"]), None)
        self.calm = self.observer.events["faults"][0]["calm"] if self.observer else None
        self.status = json.loads((self.observer or self.managers[0]).files["status.json"])
        self.cells = [self.cell_of(generator) for generator in self.generators]
        measured = [cell for cell in self.cells if cell.generator.results]  # one that loads too late misses the peak
        self.result = self.merge(picket)
        peak = datetime.fromisoformat(self.result["started"]).timestamp()
        check = peak + self.result["seconds"]

        def phase(name: str, begin: float, cells: list[Cell], end: Callable[[Machine, Machine], float]) -> Phase:
            return Phase(name, begin, cells, {node.host: end(node, cell.generator) for cell in cells for node in cell.nodes})

        start, load = self.nodes[0].about["times"]["start"], min(generator.last("ready") for generator in self.generators)
        self.start = phase("start", start, self.cells, lambda node, _: node.last("ready"))
        self.load = phase("load", load, self.cells, lambda _, generator: generator.last("loaded"))
        self.peak = phase("peak", peak, measured, lambda _node, _generator: peak + self.calm if self.calm else check)
        checked = [cell for cell in measured if cell.generator.events["exit"]]
        self.check = phase("check", check, checked, lambda _, generator: generator.last("exit"))

    def cell_of(self, generator: Machine) -> Cell:
        names = self.status["cells"][generator.about["index"]]["nodes"]
        nodes = [node for node in self.nodes if f"n{node.about['index']}" in names]
        used = {slow["node"].rpartition(":")[0] for result in generator.results for slow in result["slowest"]}
        if used - {node.host for node in nodes}:
            print(f"Some slow requests of cell {generator.about['index']} went to another, since chains have moved.")
        seconds = timeline.seconds(generator.results)
        return Cell(generator, nodes, sum(chain["bytes"] for chain in self.status["chains"] if chain["members"][0] in names),
                    seconds, timeline.total(seconds[:self.calm]))

    def merge(self, picket: str) -> dict[str, Any]:
        """Numbers the parts afresh, so that a run in which some failed to load can still be judged by the rest."""
        results = [result for generator in self.generators for result in generator.results]
        self.missing_parts = results[0]["config"]["parts"] - len(results)
        with tempfile.TemporaryDirectory() as folder:
            files = [Path(folder, f"{part}.json") for part in range(len(results))]
            for part, result in enumerate(results):
                files[part].write_text(json.dumps(result | {"config": result["config"] | {"part": part, "parts": len(results)}}))
            merged = subprocess.run([picket, "bench", "merge", "--json", *map(str, files)], capture_output=True, text=True)
        if not merged.stdout:
            sys.exit(merged.stderr)
        return json.loads(merged.stdout)


def print_bare(run: Run) -> None:
    print(f"{len(run.nodes)} nodes, {len(run.generators)} generators, {len(run.managers)} managers, {len(run.status['chains'])} chains")
    for (role, cores, processor), count in collections.Counter(
            (m.role, m.about["cores"], m.about["processor"]) for m in run.managers + run.nodes + run.generators).items():
        print(f"  {count} {role}s: {cores} cores, {processor}")
    print("\nBARE, with no Picket, on all machines at once")
    spread_heading("")
    for role, machines in (("node", run.nodes), ("generator", run.generators)):
        tests = [test for machine in machines for test in machine.events["bare"]]
        spread(f"a {role} sends while it receives, MB/s", (test["stream"] / 1e6 for test in tests))
    tests = [test for node in run.nodes for test in node.events["bare"]]
    spread("a node writes and syncs, MB/s", (test["write"] / 1e6 for test in tests))
    spread("reads of 12 KiB a second, one at a time", (test["lone_reads"] for test in tests))
    spread("the same, 16 at a time", (test["reads"] for test in tests))
    times = run.nodes[0].about["times"]
    print_probes(run.cells, times["quiet"] + 1, times["stream"] - 2)


def print_probes(cells: list[Cell], begin: float, end: float) -> None:
    generators, nodes = [cell.generator for cell in cells], [node for cell in cells for node in cell.nodes]
    show("ms, of all machines together", "half", "90%", "99%", "99.9%", "most")
    for label, machines, name in (("bare echo, generator to node", generators, "echo"),
                                  ("bare echo, node to node", nodes, "echo"), ("bare sync", nodes, "sync")):
        times = [took for machine in machines for took in machine.probes(name, begin, end)]
        show(label, *(quantile(times, share) for share in (0.5, 0.9, 0.99, 0.999, 1)))


def print_shares(phase: Phase) -> None:
    """Shows what the nodes' cores did until 90% had finished. A profile divides Picket's own time."""
    end, total, done = phase.end(0.9), collections.Counter[str](), 0
    for node in phase.nodes():
        used = node.used(phase.begin, end)
        total.update(used)
        done += used["idle"] - node.used(phase.begin, min(end, phase.ends[node.host]))["idle"]
    taken = [profile for node in phase.nodes() for profile in node.profiles(phase.begin, min(end, phase.ends[node.host]) - 10)]
    shares = {purpose: share * percent(total, "picket") for purpose, share in profiles.shares(taken).items()}
    shares = shares or {"computing: Picket, with no profile": percent(total, "picket")}
    shares["sending: the tunnel"] = percent(total, "tunnel")
    shares["disk: idle, with something waiting for the disk"] = percent(total, "iowait")
    shares["waiting: for the host, which took the core"] = percent(total, "stolen")
    shares["waiting: idle, for its own cell or clients"] = percent(total, "idle") - 100 * done / total["ticks"]
    shares["waiting: idle and finished, for the others"] = 100 * done / total["ticks"]
    shares["other: this rig"] = percent(total, "rig")
    shares["other: the kernel's threads, and other programs"] = 100 - sum(shares.values())
    print(f"  % of the nodes' cores, until 90% had finished ({len(taken)} profiles)")
    for group in ("computing", "sending", "disk", "waiting", "other"):
        parts = {purpose: share for purpose, share in shares.items() if purpose.startswith(group)}
        show(group, sum(parts.values()))
        for purpose, share in parts.items():
            show("    " + purpose.partition(": ")[2], "", share)


def figures(machine: Machine, begin: float, end: float) -> dict[str, float]:
    """Returns what tells one machine from another in a phase."""
    used, counted = machine.used(begin, end), machine.counted(begin, end)
    seconds = max(used["seconds"], 1)
    pages = [page["values"] for page in between(machine.events["metrics"], begin, end)]
    metered = max(len(pages) - 1, 1) * 10
    return {
        "idle %": percent(used, "idle"), "stolen %": percent(used, "stolen"), "iowait %": percent(used, "iowait"),
        "Picket's cores": used["picket"] / 100 / seconds, "tunnel's cores": used["tunnel"] / 100 / seconds,
        "waited for a core %": used["cpu_pressure_ms"] / 10 / seconds,
        "MB/s in": used["bytes_in"] / 1e6 / seconds, "MB/s out": used["bytes_out"] / 1e6 / seconds,
        "packets/s in and out": (used["packets_in"] + used["packets_out"]) / seconds,
        "disk MB/s written": used["sectors_written"] * SECTOR / 1e6 / seconds, "disk writes/s": used["writes"] / seconds,
        "disk MB/s read": used["sectors_read"] * SECTOR / 1e6 / seconds, "disk reads/s": used["reads"] / seconds,
        "ms a disk read": used["read_ms"] / max(used["reads"], 1), "disk busy %": used["disk_busy_ms"] / 10 / seconds,
        "sync p50 ms": quantile(machine.probes("sync", begin, end), 0.5), "sync p99 ms": quantile(machine.probes("sync", begin, end), 0.99),
        "echo p99 ms": quantile(machine.probes("echo", begin, end), 0.99),
        "requests/s": sum(count for name, count in counted.items() if name.startswith("requests_total")) / metered,
        "cache misses/s": counted["small_keys_missed_total"] / metered,
        "entries uncommitted": statistics.fmean([page.get("entries_uncommitted", 0) for page in pages] or [0]),
    }


def print_last(phase: Phase, what: str, measure: Callable[[Cell], float]) -> None:
    """Sets the last cells beside the typical one, and shows how closely each trait of a cell goes with its place."""
    cells = sorted(phase.cells, key=measure)
    traits: dict[str, list[float]] = collections.defaultdict(list)
    for cell in cells:
        end = phase.ends[cell.nodes[0].host]
        nodes, generator = [figures(node, phase.begin, end) for node in cell.nodes], figures(cell.generator, phase.begin, end)
        traits[what].append(measure(cell))
        traits["GB in one copy"].append(cell.live_bytes / 1e9)
        traits["nodes' mean idle %"].append(statistics.fmean(node["idle %"] for node in nodes))
        traits["nodes' least idle %"].append(min(node["idle %"] for node in nodes))
        traits["nodes' mean stolen %"].append(statistics.fmean(node["stolen %"] for node in nodes))
        for name in ("stolen %", "iowait %", "sync p50 ms", "sync p99 ms", "ms a disk read", "requests/s"):
            traits[f"nodes' most {name}"].append(max(node[name] for node in nodes))
        for name in ("idle %", "stolen %"):
            traits[f"generator's {name}"].append(generator[name])
    last = range(max(len(cells) - 5, 0), len(cells))
    show("cells: the median, the last, and the correlation", "median", *(f"cell {cells[i].generator.about['index']}" for i in last), "r")
    for name, values in traits.items():
        varies = len(set(values)) > 1 and len(set(traits[what])) > 1
        show(name, quantile(values, 0.5), *(values[i] for i in last), statistics.correlation(values, traits[what]) if varies else "")


def print_phase(run: Run, phase: Phase) -> None:
    print(f"\n{phase.name.upper()}")
    spread_heading("")
    spread("seconds until a machine had finished", (end - phase.begin for end in phase.ends.values()))
    print_shares(phase)
    if phase is run.start:
        return
    nodes = [figures(node, phase.begin, phase.ends[node.host]) for node in phase.nodes()]
    generators = [figures(cell.generator, phase.begin, phase.ends[cell.nodes[0].host]) for cell in phase.cells]
    spread_heading("each machine, until it had finished")
    for name in nodes[0]:
        spread(f"node: {name}", (node[name] for node in nodes))
    for name in ("idle %", "stolen %", "waited for a core %", "MB/s in", "MB/s out", "packets/s in and out"):
        spread(f"generator: {name}", (generator[name] for generator in generators))
    spread("manager: Picket's cores", (figures(manager, phase.begin, phase.end(1))["Picket's cores"] for manager in run.managers))
    print_probes(phase.cells, phase.begin, phase.end(0.5))
    if phase is not run.peak:
        print_last(phase, "seconds", lambda cell: phase.ends[cell.nodes[0].host] - phase.begin)


def print_requests(run: Run) -> None:
    result, begin, end = run.result, run.peak.begin, run.peak.end(1)
    show("ms", "count", "half", "99%", "99.9%", "most", "failed")
    calm = timeline.total(cell.calm for cell in run.peak.cells)
    for kind, latencies in calm.latencies.items():
        show(kind, *latencies.row())
    lag = result["generator"]["lag"]
    show("the generators' lag, with any faults", *(lag[name] for name in ("count", "p50_ms", "p99_ms", "p999_ms", "max_ms", "failed")))
    rate = sum(latencies.counts.total() - latencies.failed for latencies in calm.latencies.values()) / (end - begin)
    show("operations a second", rate)
    print("  errors:", dict(calm.errors))
    used, counted = collections.Counter[str](), collections.Counter[str]()
    for node in run.peak.nodes():
        used.update(node.used(begin, end))
        counted.update(node.counted(begin, end))
    operations = rate * used["seconds"] / len(run.peak.nodes())
    show("for each operation: Picket's CPU, µs", used["picket"] * 1e4 / operations)
    show("    of that in the kernel", used["picket_system"] * 1e4 / operations)
    show("    the tunnel's, µs", used["tunnel"] * 1e4 / operations)
    for name in ("packets_in", "packets_out", "bytes_out", "reads", "writes"):
        show(f"    the machine's {name}", used[name] / operations)
    for name in ("sectors_read", "sectors_written"):
        show(f"    the disk's bytes {name[8:]}", used[name] * SECTOR / operations)
    for name in ("reads_from_disk_total", "reads_awaited_total", "tail_answers_total", "small_keys_missed_total"):
        show(f"% of reads: {name}", 100 * counted[name] / counted['requests_total{kind="read"}'])
    for kind in ("read", "write"):
        count = counted[f'request_duration_seconds_count{{kind="{kind}"}}']
        within = sorted((float(bound[1]) * 1000, 100 * value / count) for name, value in counted.items()
                        if (bound := re.search(rf'kind="{kind}",le="([\d.e-]+)"', name)))
        print(f"  % of {kind}s that a node answered within so many ms:", ", ".join(f"{ms:g}: {share:.1f}" for ms, share in within))
    spread_heading("")
    for kind in ("reads", "writes"):
        spread(f"p99 of {kind} in each second, ms", (second[kind]["p99_ms"] for second in result["timeline"][:run.calm]))
        spread(f"p99 of {kind} in each cell, ms", (cell.p99(kind) for cell in run.peak.cells))
    for kind in ("reads", "writes"):
        print_last(run.peak, f"p99 of {kind}, ms", lambda cell: cell.p99(kind))
    print_stalls(run)
    names = {node.host: f"n{node.about['index']}" for node in run.nodes}
    for slow in result["slowest"][:3]:
        print(f"  slowest, with any faults: {slow['ms']:.0f} ms, a {slow['kind']} at {slow['at_seconds']:.1f} s, on {names[slow['node'].rpartition(':')[0]]}")


def print_stalls(run: Run) -> None:
    """Counts the seconds in which a cell had a very slow request, by what a bare probe in that cell met at the time."""
    show(f"cells' seconds, by whether a request took {STALL_MS} ms", "did", "did not")
    seconds = collections.Counter[tuple[str, bool]]()
    for cell in run.peak.cells:
        for i, intervals in enumerate(zip(*(result["timeline"][:run.calm] for result in cell.generator.results))):
            slowest = max(interval[kind]["max_ms"] for interval in intervals for kind in ("reads", "writes"))
            at = run.peak.begin + i
            met = [name for name, machines in (("sync", cell.nodes), ("echo", [cell.generator, *cell.nodes]))
                   if any(took > STALL_MS / 2 for machine in machines for took in machine.probes(name, at - 1, at + 1))]
            seconds[" and ".join(met) or "neither", slowest > STALL_MS] += 1
    for which in ("sync", "echo", "sync and echo", "neither"):
        show(f"    bare probes that took half of that: {which}", seconds[which, True], seconds[which, False])


def print_outcome(run: Run) -> None:
    print("\nOUTCOME")
    print("  operations:", run.result["operations"], "errors:", run.result["errors"], run.result.get("reasons", ""))
    print("  ledger:", run.result["ledger"], f"with {run.missing_parts} parts missing")
    show("one copy: GB, keys", *(sum(chain[name] for chain in run.status["chains"]) / unit for name, unit in (("bytes", 1e9), ("keys", 1))))
    spread_heading("")
    spread("a node's folder, GB", ((n.events["sample"][0]["free_mb"] - n.events["sample"][-1]["free_mb"]) / 1e3 for n in run.nodes))
    spread("its disk's free GB", (node.events["sample"][-1]["free_mb"] / 1e3 for node in run.nodes))
    spread("its page cache, GB", (node.events["sample"][-1]["cached_mb"] / 1e3 for node in run.nodes))
    errors = collections.Counter[str]()
    for node in run.nodes:
        errors.update({name: count for name, count in node.counted(0, float("inf")).items() if name.startswith("errors")})
    print("  the nodes' errors in the whole run:", dict(errors))
    last = json.loads(run.observer.files["last-status.json"]) if run.observer else run.status
    print("  problems in the last status:", last["problems"][:5])
    for role, machines in (("manager", run.managers), ("node", run.nodes)):
        messages = collections.Counter(re.sub(r"\d+", "N", " ".join(found)).strip() for machine in machines for found in re.findall(
            r'msg=("[^"]*"|\S+)(?:.*?(reason=(?:"[^"]*"|\S+)))?', machine.files[f"{role}.log"].decode(errors="replace")))
        for message, count in messages.most_common(20):
            print(f"  {role}s logged {count} times: {message}")


def write_tables(run: Run, folder: Path) -> None:
    names = {"load": ("idle %", "stolen %", "iowait %", "Picket's cores", "MB/s in", "sync p99 ms"),
             "peak": ("idle %", "stolen %", "Picket's cores", "requests/s", "disk reads/s", "ms a disk read", "sync p50 ms", "sync p99 ms"),
             "check": ("idle %", "stolen %", "disk MB/s read")}
    with open(folder / "nodes.csv", "w") as file:
        table = csv.writer(file, lineterminator="\n")
        table.writerow(["node", "cell", *(f"{phase} {name}" for phase in names for name in ("s", *names[phase]))])
        for number, cell in enumerate(run.cells):
            for node in cell.nodes:
                row = []
                for phase in (phase for phase in (run.load, run.peak, run.check) if node.host in phase.ends):
                    found = figures(node, phase.begin, phase.ends[node.host])
                    row += [phase.ends[node.host] - phase.begin, *(found[name] for name in names[phase.name])]
                table.writerow([node.about["index"], number, *(f"{float(f'{value:.3g}'):g}" for value in row)])
    with open(folder / "seconds.csv", "w") as file:
        table = csv.writer(file, lineterminator="\n")
        columns = [(kind, name) for kind in ("reads", "writes") for name in ("count", "failed", "p50_ms", "p99_ms", "max_ms")]
        table.writerow(["second", *(f"{kind} {name}" for kind, name in columns)])
        table.writerows([i, *(second[kind][name] for kind, name in columns)] for i, second in enumerate(run.result["timeline"]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("archives", type=Path, help="a folder with every machine's archive, at any depth")
    parser.add_argument("--picket", required=True, help="the program that merges the generators' results")
    parser.add_argument("--tables", type=Path, metavar="FOLDER", help="also write nodes.csv and seconds.csv there")
    args = parser.parse_args()
    run = Run(args.archives, args.picket)
    print_bare(run)
    for phase in (phase for phase in (run.start, run.load, run.peak, run.check) if phase.cells):
        print_phase(run, phase)
        if phase is run.peak:
            print_requests(run)
            if run.observer:
                outcomes.print_faults(run.observer, run.machines, run.peak.begin, [(cell.nodes, cell.seconds) for cell in run.peak.cells])
    print_outcome(run)
    if args.tables:
        write_tables(run, args.tables)
    sys.exit(run.missing_parts > 0 or not run.result["ledger"]["correct"])


if __name__ == "__main__":
    main()
