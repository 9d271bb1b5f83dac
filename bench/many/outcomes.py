"""Reports what faults.py did, and what the clients and the managers saw of it."""
import collections
import itertools
import re
from datetime import datetime
from typing import Any

import timeline
from archive import Machine, quantile
from table import show

Cell = tuple[list[Machine], list[timeline.Span]]  # its nodes, and each second of its clients


def print_faults(observer: Machine, machines: list[Machine], peak: float, cells: list[Cell]) -> None:
    """Times are in seconds from the start of the peak."""
    plan = observer.events["faults"][0]
    times = {name: round(at - peak) for name, at in plan["times"].items()}
    print("\nFAULTS, planned at", times)
    for at, host, event in sorted(((e["at"], m.host, e) for m in machines for e in m.events["fault"] + m.events["called"]), key=lambda e: e[0]):
        print(f"  {at - peak:6.2f} {host}:", *(f"{name} {value}" for name, value in event.items() if name not in ("kind", "at", "began")))
    for name in ("hot-key", "lost", "recording", "verdict"):
        print(f"  {name}:", *observer.files.get(f"{name}.log", b"").decode().splitlines(), sep="\n    ")
    print_clients(plan, times, cells)
    print_repair(observer, peak)
    print_censuses(observer, peak)
    print_departures([machine for machine in machines if machine.role == "manager"], peak, times)


def print_clients(plan: dict[str, Any], times: dict[str, int], cells: list[Cell]) -> None:
    """Sets the cells that met a fault beside the others. The sick disk is the one whose bare syncs were slowest then."""
    sick = max((node for nodes, _ in cells for node in nodes),
               key=lambda node: quantile(node.probes("sync", plan["times"]["sick disk"], plan["times"]["sound disk"]) or [0], 0.5))
    groups = collections.defaultdict(list)
    for nodes, seconds in cells:
        hosts = {node.host for node in nodes}
        met = [fault for fault, victims in (("dead", [plan["dead"]]), ("cut off", plan["cut"]), ("sick", [sick.host])) if hosts & set(victims)]
        groups[" and ".join(met) or "no fault"].append(seconds)
    print(f"  the sick disk: {sick.host}")
    for (name, begin), (_, end) in itertools.pairwise({"calm": 0, **times}.items()):
        show(f"from {name}, {begin} to {end} s; ms", "count", "half", "99%", "99.9%", "most", "failed")
        for group, members in sorted(groups.items()):
            span = timeline.total(second for seconds in members for second in seconds[begin:end])
            for kind, latencies in span.latencies.items():
                show(f"    {kind} of {len(members)} cells, {group}", *latencies.row())
            if span.errors:
                print("        errors:", dict(span.errors))
    for group, members in sorted(groups.items()):
        for seconds in members if group != "no fault" else []:
            print(f"  seconds with errors in a cell, {group}:", *(i for i, second in enumerate(seconds) if second.errors))


def print_repair(observer: Machine, peak: float) -> None:
    statuses = observer.events["status"]
    death = observer.events["faults"][0]["times"]["death"]
    show(f"the dead machine's {statuses[0]['bereft']} chains were whole again", "half", "90%", "all")
    show("    at second", *(next((status["at"] - peak for status in statuses
                                  if status["at"] > death and status["repaired"] >= share * status["bereft"]), "never") for share in (0.5, 0.9, 1)))
    show("what the managers said, when it changed", "leader", "unwritable", "learning", "copying", "repaired", "nodes out")
    for row, alike in itertools.groupby(statuses, lambda s: (s["leader"], s["unwritable"], s["learning"], s["copying"], s["repaired"])):
        first = next(alike)
        show(f"    {first['at'] - peak:.0f} s", *row, len(first["out"]))


def print_censuses(observer: Machine, peak: float) -> None:
    for census in observer.events["census"]:
        found = collections.Counter[str]()
        for answers in (list(views.values()) for views in census["views"].values()):
            newest = max((view for view, _, _ in answers), default=0)
            found["asked"] += 1
            found["with members in different views"] += any(view < newest for view, _, _ in answers)
            found["with two that call themselves the head"] += sum(role == "head" for _, role, _ in answers) > 1
            found["with a lease in an old view"] += any(lease and view < newest for view, _, lease in answers)
        print(f"  chains at {census['at'] - peak:.0f} s, with no majority:", dict(found))


def print_departures(managers: list[Machine], peak: float, times: dict[str, int]) -> None:
    """Counts the nodes that the managers put out of their chains, by the reason."""
    spans: dict[str, collections.Counter[str]] = collections.defaultdict(collections.Counter)
    for manager in managers:
        log = manager.files["manager.log"].decode(errors="replace")
        for at, reason in re.findall(r'^time=(\S+) .*msg="quarantined a node".* reason="([^"]*)"', log, re.M):
            second = datetime.fromisoformat(at).timestamp() - peak
            span = ("before the peak" if second < 0 else "in the calm" if second < times["hot key"]
                    else "among the faults" if second < times["end"] else "in the check")
            spans[span][re.sub(r"[\d.]+", "N", reason)] += 1
    for span, reasons in spans.items():
        print(f"  nodes put out {span}:", dict(reasons))
