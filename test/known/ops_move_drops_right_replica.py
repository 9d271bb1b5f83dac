"""Bad memory changes some balances on one of two replicas. The scrub finds that they differ, with no majority. The right node is then away for long enough
to be replaced, from the wrong one. When it returns it drops its copies, with no file in aside/. In the control it is never away."""
from lib import *
from known_common import *
import re

GOOD, BAD = "balance=1000;a7f3e9", "balance=9000;a7f3e9"


def spoil_memory(pid):
    with open(f"/proc/{pid}/mem", "r+b", 0) as memory, open(f"/proc/{pid}/smaps") as maps:
        for area in re.finditer(r"^([0-9a-f]+)-([0-9a-f]+) rw-p \S+ \S+ 0 .*\n(?:.*\n)*?Rss: +(\d+)", maps.read(), re.M):
            end = int(area[2], 16)
            for at in range(int(area[1], 16), end if area[3] != "0" else 0, 1 << 24):
                with contextlib.suppress(OSError):
                    memory.seek(at)
                    for found in re.finditer(GOOD.encode(), memory.read(min(end - at, 1 << 24))):
                        memory.seek(at + found.start())
                        memory.write(BAD.encode())


def story():
    with Cluster(nodes=2, chains=8, init=["--replicas=2"], flags=lambda name: ["--scrub-every=4s", "--feed-retention=0"]) as c:
        settle(c)
        assert c.each_chain("n1", "SET", GOOD) == ["OK"] * 8
        time.sleep(0.3)
        c.must("verify")  # It has the values written to the tables' buffer.
        spoil_memory(c.running["n1"].pid)
        until("the alerts", lambda: c.problems().count("none is a majority") >= 8, 30)
        c.must("purge")  # In time, no log reaches back to a write.
        if not CONTROL:
            c.stop("n2", how=signal.SIGINT)
            c.start("n3")
            until("its replacement", lambda: c.whole(without=["n2"]), 60)
            c.start("n2")
        time.sleep(20)
        wrong = [chain["id"] for chain, key in zip(c.status()["chains"], c.keys) if all(insist(c, n, "GET", key) == BAD for n in chain["members"])]
        aside = subprocess.getoutput(f"ls {c.dir}/n*/aside")
        say("members:", [chain["members"] for chain in c.status()["chains"]], "| wrong:", wrong, "| aside:", aside)
        if wrong := [chain for chain in wrong if f"chain-{chain}-" not in aside]:
            return f"every member of chains {wrong} now has a balance that nobody wrote, nothing of those is set aside, and status says: {c.problems() or 'all is well'}"


run(story)
