"""Prints the results of `picket bench`, with what the rig saw of the nodes meanwhile."""
from datetime import datetime


def started(result):
    """Returns when the measurement began, in Unix seconds."""
    return datetime.fromisoformat(result["started"]).timestamp()


def samples_during(cluster, result):
    start = started(result)
    return [sample for sample in cluster.samples if start - 0.1 <= sample.time <= start + result["seconds"] + 0.1]


def latency(figures):
    return "/".join(f"{figures[p + '_ms']:.2f}" for p in ("p50", "p99", "p999", "max")) + " ms"


def verdict(ledger):
    if ledger["correct"]:
        return "correct"
    if ledger["wrong_answers"]:
        return f"WRONG ({ledger['examples'][0]})"
    return f"NOT CHECKED ({ledger.get('unfinished', 'the check was stopped')})"


def summary(name, cluster, result):
    """Prints one line. Latencies are p50/p99/p99.9/max."""
    samples = samples_during(cluster, result)
    first, last = samples[0], samples[-1]
    cores = result["server"]["nodes"]["cpu_seconds"] / result["seconds"] + max(last.managers_cpu - first.managers_cpu, 0) / (last.time - first.time)
    print(f"{name}: {result['ops_per_second']:.0f}/s, {result['ops_per_second'] / cores if cores else 0:.0f}/CPU s,",
          f"reads {latency(result['reads'])}, writes {latency(result['writes'])},",
          "within" if result["within_limits"] else "OUTSIDE", "limits,",
          f"worst second's read p99 {max(second['reads']['p99_ms'] for second in result['timeline']):.2f} ms,",
          f"errors {result['errors']}, view changes {cluster.view_changes()},",
          f"{result['config']['players']} players loaded in {result['load_seconds']:.1f} s,",
          f"largest node {max(sample.resident for sample in samples) / 1e9:.2f} GB",
          f"({max(sample.resident for sample in cluster.samples) / 1e9:.2f} with loading and checking),",
          f"device {(last.write_bytes - first.write_bytes) / 1e6:.0f} MB written and {(last.read_bytes - first.read_bytes) / 1e6:.0f} MB read,",
          f"generator's lag p99 {result['generator']['lag']['p99_ms']:.2f} ms,",
          "ledger", verdict(result["ledger"]))
    disk(cluster, result)
    if job := result.get("job"):
        print(f"  {result['config']['job']}, apart from the above: {job['turns']} turns in {job['seconds']:.1f} s,",
              f"reads {latency(job['reads'])}, writes {latency(job['writes'])}, errors {job['errors']}")
    if late := result.get("late_repeats"):
        print(f"  {result['repeats']} writes were repeated; {late} repeats were sent late during the run")
    for step in result.get("search", []):
        print(f"  {step['rate']:.0f}/s: p99 of {step['read_p99_ms']:.2f} and {step['write_p99_ms']:.2f} ms")


def slowest_syncs(cluster, result):
    """Returns the slowest bare fdatasync of each second of the run, in ms."""
    start, slowest = started(result), [0] * len(result["timeline"])
    for ended, took in cluster.syncs:
        for second in range(max(int(ended - took - start), 0), min(int(ended - start) + 1, len(slowest))):
            slowest[second] = max(slowest[second], 1000 * took)
    return slowest


def disk(cluster, result):
    """Says how many of the seconds with slow writes also saw the disk itself stall."""
    slow = [sync for second, sync in zip(result["timeline"], slowest_syncs(cluster, result)) if second["writes"]["p99_ms"] > 25]
    if slow:
        print(f"  writes had a p99 over 25 ms in {len(slow)} of {len(result['timeline'])} seconds; in {sum(sync > 10 for sync in slow)} of those,",
              f"a bare fdatasync took over 10 ms, and at most {max(slow):.0f}")


def answered(second):
    return sum(second[kind]["count"] - second[kind]["failed"] for kind in ("reads", "writes"))


def timeline(cluster, result):
    seconds = result["timeline"]
    print("  thousands of operations, by second:", *(round(answered(second) / 1000) for second in seconds))
    for kind in ("read", "write"):
        print(f"  {kind} p99 in ms, by second:", *(f"{second[kind + 's']['p99_ms']:.1f}" for second in seconds))
    print("  slowest bare fdatasync in ms, by second:", *map(round, slowest_syncs(cluster, result)))


def recovery(result, since, rate):
    """Says when, counting from a moment of the run, three seconds in a row first carried the rate within both limits."""
    def well(second):
        return answered(second) >= 0.9 * rate and all(100 * second[k]["late"] <= second[k]["count"] for k in ("reads", "writes"))

    later = [second for second in result["timeline"] if second["at_seconds"] >= since]
    for i in range(len(later) - 2):
        if all(map(well, later[i:i + 3])):
            relapses = sum(not well(second) for second in later[i:])
            return f"within the limits after {later[i]['at_seconds'] - since:.1f} s, and outside them in {relapses} later seconds"
    return f"NOT within the limits in the {len(later)} s that followed"
