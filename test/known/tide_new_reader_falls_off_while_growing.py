"""While a healthy cluster grows by splits alone, a new reader of its feed that keeps up can die with FELLOFF.

Promise (R9, I12, M1): Follow goes on through splits, and OLDEST is the oldest change that is kept.
Steps: writes are steady, and some chain splits every few seconds. `picket feed --once` starts at the oldest change again and again, and its output is consumed at once.
Expected: each exits with 0. Comes: some die with FELLOFF.
--control: no chain splits.
"""
import contextlib, random, subprocess, threading, time
from lib import CONTROL, ENV, PICKET, Cluster, now, run, say


def story():
    with Cluster(3, 1, init=["--replicas=3"], flags=lambda _: ["--feed-retention=20s"]) as c:
        end, dice, errors = now() + 170, random.Random(1), []

        def write():
            conn = c.conn("n1", 30)
            with contextlib.suppress(OSError):
                while now() < end + 30:
                    conn.many([("INCR", f"wallet{i}") for i in range(60)])
                    time.sleep(.15)

        def split():
            while not CONTROL and now() < end - 15:
                c.picket("chain", "split", str(dice.choice(c.status()["chains"] or [{"id": 0}])["id"]))
                time.sleep(.3)
                c.picket("status", "--wait=30s")
                time.sleep(dice.choice([0, 2, 5, 12]))
        for job in (write, split):
            threading.Thread(target=job, daemon=True).start()
        while now() < end:
            done = subprocess.run([PICKET, "feed", "--once", f"--addr=127.0.0.1:{c.ports['n2']}"], env=ENV, text=True, capture_output=True, timeout=60)
            errors.append(done.stderr.strip() if done.returncode else "")
            time.sleep(.2)
        if failed := [e for e in errors if e]:
            return f"{len(failed)} of {len(errors)} new readers died: {failed[0]}"
        say(len(errors), "readers")


run(story)
