"""After a split, a new reader of a healthy cluster's feed dies with FELLOFF, each time that it is started.

Promise (R9, I12, M1): Follow goes on through splits, and OLDEST is the oldest change that is kept.
Steps: chain 0 gave slots to chain 1, and that to chain 2, longer ago than the feed's retention. Writes are steady. Now chain 0 splits twice more. No fault.
`picket feed --once` starts at the oldest change, and its output is consumed at about five times the rate of the writes.
Expected: it catches up, and exits with 0. Comes: FELLOFF, on a chain of which it has printed nothing.
--control: chain 0 does not split again.
"""
import collections, contextlib, json, subprocess, threading, time
from lib import CONTROL, ENV, PICKET, Cluster, run, say

RETENTION = 40


def story():
    with Cluster(3, 1, init=["--replicas=3"], flags=lambda _: [f"--feed-retention={RETENTION}s"]) as c:
        for chain in "01":
            c.must("chain", "split", chain)
            c.must("status", "--wait=60s")

        def write():
            conn = c.conn("n1")
            with contextlib.suppress(OSError):
                for _ in range(3000):
                    conn.many([("INCR", f"wallet{i}") for i in range(20)])
                    time.sleep(.05)
        threading.Thread(target=write, daemon=True).start()
        time.sleep(RETENTION + 8)
        for _ in range(0 if CONTROL else 2):
            c.must("chain", "split", "0")
            c.must("status", "--wait=60s")
        failed = []
        for _ in range(3):
            job = subprocess.Popen([PICKET, "feed", "--once", f"--addr=127.0.0.1:{c.ports['n2']}"], env=ENV, text=True,
                                   stdout=subprocess.PIPE, stderr=subprocess.PIPE)
            lines, first = collections.Counter(), {}
            for i, line in enumerate(job.stdout):
                chain = json.loads(line)["chain"]
                lines[chain] += 1
                first.setdefault(chain, i)
                if i % 20 == 0:
                    time.sleep(.01)
            said = job.stderr.read().strip()
            say("exit", job.wait(), "lines by chain", dict(lines), "first at", first, said)
            if job.returncode:
                failed.append(said)
        if failed:
            return f"{len(failed)} of 3 new readers died: {failed[0]}"


run(story)
