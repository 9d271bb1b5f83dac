"""Prints one line for a result of picket bench: summary.py NAME VIEW-CHANGES FILE."""
import json
import sys

name, changes, path = sys.argv[1:]
result = json.load(open(path))


def latency(kind):
    return "/".join(f"{result[kind][p + '_ms']:.2f}" for p in ("p50", "p99", "p999", "max"))


print(f"{name}: {result['ops_per_second']:.0f}/s, {result['ops_per_cpu_second']:.0f}/CPU s,",
      f"reads {latency('reads')} ms, writes {latency('writes')} ms,",
      "within" if result["within_limits"] else "OUTSIDE", "limits,",
      f"errors {result['errors']}, view changes {changes},",
      "ledger", "correct" if result["ledger"]["correct"] else "WRONG")
if name == "peak":
    print("  worst chain", result["worst_chain"], "server", result["server"])
if name == "kill":
    for kind in ("reads", "writes"):
        counts = [interval[kind]["count"] // 100 for interval in result["timeline"][37:57]]
        print(f"  thousands of {kind} a second, in steps of 0.1 s:", *counts)
        slowest = [max(interval[kind]["max_ms"] for interval in result["timeline"][at:at + 20]) for at in range(0, 240, 20)]
        print(f"  the slowest {kind} in ms, in steps of 2 s:", *map(round, slowest))
