"""Measures what one idle player's login costs a node."""
import report
from rig import PEAK, Cluster, setting


def measure(cluster: Cluster, name: str) -> None:
    """Runs 5,000 logins a second and next to nothing else on a single node, whose files leave the page cache ten times a second."""
    cluster.start(cache="100MiB", nodes=1, replicas=1)
    node, rate = cluster.nodes[0], float(setting("RATE", 10))
    bench = cluster.bench(players=400_000, save_bytes=100, idle_percent=90, rate=rate, duration="20s",
                          job="logins", job_rate=5000 * PEAK / rate, job_again=True)
    bench.await_second(1)
    cluster.every(0.1, node.evict)
    result = bench.result()
    report.summary(name, cluster, result)
    first, *_, last = report.samples_during(cluster, result)
    logins, tables = result["job"]["turns"], sum(table.stat().st_size for table in node.dir.glob("data/state/*.sst"))
    print(f"  for each login: {result['server']['nodes']['cpu_seconds'] / logins * 1e6:.0f} µs of CPU,",
          f"{(last.read_bytes - first.read_bytes) / logins:.0f} bytes read,",
          f"and {(last.device_reads - first.device_reads) / logins:.2f} reads of the device by any program;",
          f"the tables have {tables / result['config']['players']:.0f} bytes for each player")
