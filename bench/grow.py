"""The measurement of a cluster that doubles its nodes and chains under load, and goes back."""
import os
import re
import signal
import statistics
import subprocess
import time
from collections.abc import Callable
from typing import Any

import report
from rig import PICKET, Cluster, Failed, Process, seconds, setting

CHAINS = 32
WORKLOAD = dict(players=100_000, save_bytes=256, hot_shift="10s")
PORTS_PER_NODE = 4
USUAL_SECONDS = 15


def measure(cluster: Cluster, name: str) -> None:
    """With 16 cores or more, each node gets its own, so that new nodes bring capacity as new machines would."""
    nodes, cores = int(setting("NODES", 5)), sorted(os.sched_getaffinity(0))
    each = len(cores) * 5 // 8 // (2 * nodes)
    env, others = {"GOMAXPROCS": str(each)} if each else {}, cores[2 * nodes * each:]
    cluster.start(cache="1GiB", chains=CHAINS, env=env)

    def pin() -> None:
        for i, node in enumerate(cluster.nodes if each else []):
            subprocess.run(["taskset", "-acp", ",".join(map(str, cores[each * i:each * (i + 1)])), str(node.pid)], stdout=subprocess.DEVNULL)

    def add_nodes() -> None:
        for _ in range(nodes):
            add_node(cluster, env)
        time.sleep(1)
        pin()

    def drain() -> None:
        for node in cluster.nodes[nodes:]:
            admin(cluster, "node", "drain", node.name)

    pin()
    rate = setting("RATE")
    if not rate:
        highest = cluster.bench(cores=others, **WORKLOAD, in_flight=4096, warmup="3s", duration="10s").result()
        report.summary(f"{name}, closed loop", cluster, highest)
        rate = highest["ops_per_second"] // 2
    bench = cluster.bench(cores=others, **WORKLOAD, rate=rate, duration="0s")
    bench.await_second(1)
    phases: dict[str, Callable[[], object]] = {
        "as usual": lambda: time.sleep(USUAL_SECONDS),
        "adding nodes": add_nodes,
        "splitting": lambda: admin(cluster, "settings", f"--chains={2 * CHAINS}"),
        "doubled": lambda: time.sleep(USUAL_SECONDS / 3),
        "merging": lambda: admin(cluster, "settings", f"--chains={CHAINS}"),
        "draining": drain,
    }
    spans, deadline = {}, time.time() + seconds(setting("WITHIN", "25m"))
    try:
        for phase, begin in phases.items():
            began = time.time()
            begin()
            admin(cluster, "status", f"--wait={max(deadline - time.time(), 1):.0f}s")
            spans[phase] = began, time.time()
    except Failed:
        spans[f"{phase}, UNFINISHED"] = began, time.time()
        raise
    finally:
        bench.child.send_signal(signal.SIGINT)
        result = bench.result()
        report.summary(name, cluster, result)
        print_phases(result, spans)
        print_moves(cluster)
        if setting("TIMELINE"):
            report.timeline(cluster, result)


def admin(cluster: Cluster, *words: str) -> None:
    managers = ",".join(process.addr for process in cluster.processes if process.role == "manager")
    certs = ["--certs", cluster.dir / "secrets" / "admin"] if cluster.tls else []
    ran = subprocess.run([PICKET, *words, "--managers", managers, *certs], capture_output=True, text=True)
    if ran.returncode:
        raise Failed(f"picket {' '.join(words)}: {ran.stderr or ran.stdout}")


def add_node(cluster: Cluster, env: dict[str, str]) -> None:
    """Starts a node with the last one's flags, but for those that tell nodes apart."""
    last, number = cluster.nodes[-1], len(cluster.nodes) + 1
    host, port = last.addr.split(":")
    name, addr = f"n{number}", f"{host}:{int(port) + PORTS_PER_NODE}"
    own = {"--name": name, "--dir": str(cluster.dir / name), "--listen": addr, "--machine": f"machine{number}"}
    argv = [own.get(before, word) for before, word in zip(["", *last.argv], last.argv, strict=False)]
    pid = cluster.spawn(argv, cluster.dir / f"{name}.log", env).pid
    node = Process(dict(name=name, role="node", pid=pid, argv=argv, addr=addr, dir=own["--dir"]))
    cluster.nodes, cluster.processes = [*cluster.nodes, node], [*cluster.processes, node]


def print_phases(result: dict[str, Any], spans: dict[str, tuple[float, float]]) -> None:
    """Prints the p99 of each phase's median second and of its worst, and its longest request."""
    start = report.started(result)
    usual: dict[str, float] = {}
    for phase, (began, ended) in spans.items():
        during = [second for second in result["timeline"] if began - 1 < start + second["at_seconds"] < ended]
        figures = []
        for kind in ("reads", "writes") if during else ():
            p99s = [second[kind]["p99_ms"] for second in during]
            median = statistics.median(p99s)
            figures.append(f"{kind} p99 {median:.1f} ms ({median / usual.setdefault(kind, median):.1f} times), worst second {max(p99s):.1f}, "
                           f"longest {max(second[kind]['max_ms'] for second in during):.0f}, failed {sum(second[kind]['failed'] for second in during)}")
        print(f"  {phase}, {ended - began:.0f} s:", "; ".join(figures))


def print_moves(cluster: Cluster) -> None:
    logs = "".join(log.read_text(errors="replace") for log in cluster.dir.glob("n*.log"))
    copied = [int(count) for count in re.findall(r"took slots over.* bytes=(\d+)", logs)]
    held = [1000 * seconds(took) for took in re.findall(r"took slots over.* held=(\S+)", logs)]
    print(f"  {len(copied)} moves copied {sum(copied) / 1e6:.0f} MB",
          f"and held their slots' writes for {statistics.median(held):.0f} ms, or at most {max(held):.0f}" if held else "")
