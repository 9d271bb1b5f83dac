"""Sorts the CPU time in nodes' profiles by what it was for. It needs `go tool pprof`."""
import collections
import re
import subprocess
import tempfile
from pathlib import Path

MOST_PROFILES = 60

# The first pattern that matches a stack decides. A stack has a function on each line, the innermost first.
IN_THE_KERNEL = r"\A(?:internal/runtime/syscall|syscall\.|golang.org/x/sys/unix)"
PURPOSES = [(purpose, re.compile(pattern, re.S)) for purpose, pattern in (
    ("sending: calls on sockets", IN_THE_KERNEL + r".*(?:/transport\.|/eventloop\.\(\*socket\)|\nnet\.\()"),
    ("disk: the log's calls", IN_THE_KERNEL + r".*/store/wal\."),
    ("disk: calls on blob files", IN_THE_KERNEL + r".*/store/blob\."),
    ("disk: calls on the feed's files", IN_THE_KERNEL + r".*/store/feed\."),
    ("disk: calls on tables and other files", IN_THE_KERNEL + r".*(?:pebble|/store|\nos\.)"),
    ("computing: polling, sleeping and waking", IN_THE_KERNEL + r"|runtime\.(?:schedule|futex|sysmon|netpoll|usleep)\b"),
    ("computing: garbage collection", r"runtime\.(?:gcBgMarkWorker|gcAssistAlloc|bgsweep|bgscavenge)"),
    ("computing: Pebble", r"pebble"),
    ("computing: the rest of the store", r"/store[./]"),
    ("computing: replication", r"/(?:chain|peer)[./]"),
    ("computing: clients' requests", r"/(?:server|command)[./]"),
    ("computing: the rest", r""),
)]


def shares(profiles: list[bytes]) -> dict[str, float]:
    """Returns each purpose's share of the CPU time, in an even sample of the profiles."""
    if not profiles:
        return {}
    with tempfile.TemporaryDirectory() as folder:
        files: list[Path] = []
        for profile in profiles[::1 + len(profiles) // MOST_PROFILES]:
            files.append(Path(folder, f"{len(files)}.prof"))
            files[-1].write_bytes(profile)
        traces = subprocess.run(["go", "tool", "pprof", "-traces", "-unit=ms", "-symbolize=none", *map(str, files)],
                                check=True, capture_output=True, text=True).stdout
    spent: dict[str, float] = collections.defaultdict(float)
    for trace in re.split(r"^-+\+-+\n", traces, flags=re.M)[1:]:
        if found := re.search(r"^ *([\d.]+)ms +(.*)", trace, re.M | re.S):
            stack = re.sub(r"\n +", "\n", found[2])
            spent[next(purpose for purpose, pattern in PURPOSES if pattern.search(stack))] += float(found[1])
    return {purpose: spent[purpose] / sum(spent.values()) for purpose, _ in PURPOSES if spent[purpose]}
