"""Measures how soon a cluster of mostly idle players is back within the limits after restarts."""
import signal
import time
from collections.abc import Callable

import report
from rig import PEAK, Cluster, Failed, stop

ONE_AT, ALL_AT, END = 3, 16, 34  # in seconds


def measure(players: int, idle_percent: int) -> Callable[[Cluster, str], None]:
    """Returns a measurement that restarts one node, and later kills every process and starts them again. Their files leave the page cache."""
    def run(cluster: Cluster, name: str) -> None:
        cluster.start(cache="128MiB")
        bench = cluster.bench(players=players, idle_percent=idle_percent, save_bytes=256, hot_shift="10s", rate=PEAK, duration=f"{END}s")
        restarts = []
        for what, second, processes, ending, until in [("one node", ONE_AT, cluster.nodes[2:3], signal.SIGTERM, ALL_AT),
                                                       ("all", ALL_AT, cluster.processes, signal.SIGKILL, None)]:
            bench.await_second(second)
            if not stop(processes, ending):
                raise Failed("a process did not stop within a minute")
            for process in processes:
                process.evict()
            restarts.append((what, time.time(), until))
            cluster.restart(processes)
        result = bench.result()
        report.summary(name, cluster, result)
        report.timeline(cluster, result)
        for what, restarted, until in restarts:
            since, part = restarted - report.started(result), result | dict(timeline=result["timeline"][:until])
            print(f"  {what} started at {since:.1f} s; from then,", report.recovery(part, since, result["config"]["rate"]))
    return run
