"""A split's source loses its tail, and the managers their majority, while the release of the slots is on its way.
Nobody writes, yet those slots are not read until the majority is back. Promise 4: clean reads stop for at most 2 s.
Regions make each step slow enough to aim at. With --control the same processes die one step earlier, amid the freeze."""
import json
import os
import signal
import subprocess
import tempfile
import time

from lib import CONTROL, ENV, PICKET, Conn, now, run, until

STAYS, MOVES = "b", "a"  # These keys are in the lower half of the slots, and in the upper.


def story() -> str | None:
    with tempfile.TemporaryDirectory() as folder:
        dev = subprocess.Popen([PICKET, "dev", "--regions", "--chains=1", "--cache=16MiB", "--port=22200", "--dir", folder],
                               env=ENV, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        try:
            next(line for line in dev.stdout if "a client in" in line)
            with open(os.path.join(folder, "cluster.json")) as file:
                return split(json.load(file))
        finally:
            dev.terminate()
            dev.communicate()


def split(cluster: dict) -> str | None:
    processes = {p["name"]: p for p in cluster["processes"]}

    def picket(*words: str) -> str:
        return subprocess.check_output([PICKET, *words, "--managers", cluster["managers"]], env=ENV, text=True)

    members = json.loads(picket("status", "--json", "--wait=60s"))["chains"][0]["members"]
    head = Conn(int(processes[members[0]]["addr"].split(":")[1]), timeout=10)

    def log() -> tuple[int, int]:
        reply = head.ask("PICKET", "VIEW", STAYS)
        view = dict(zip(reply[::2], reply[1::2], strict=True))
        return view["committed"], view["uncommitted"]

    until("two writes", lambda: head.many([("SET", STAYS, "clean"), ("SET", MOVES, "clean")]) == ["OK", "OK"])
    before, _ = log()
    picket("settings", "--chains=2")
    aim, end = (before if CONTROL else before + 1, 1), now() + 60
    while log() != aim:
        if now() > end:
            raise TimeoutError(f"the source's log never stood at {aim}, and is at {log()}")
        time.sleep(0.002)
    for name in (members[-1], "m1", "m2"):
        os.kill(processes[name]["pid"], signal.SIGKILL)
    time.sleep(5)
    replies = {key: head.ask("GET", key) for key in (STAYS, MOVES)}
    return None if set(replies.values()) == {"clean"} else f"after 5 s, reads of two clean keys get {replies}"


run(story)
