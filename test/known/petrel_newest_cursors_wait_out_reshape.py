"""While the number of chains changes, a reader in another region gets no newest cursors until the last move has ended.

Promise (R9, M1): a healthy cluster serves its feed through splits and merges. `--from newest` starts "after the newest" change.
Steps: the cluster goes between 64 and 512 chains, with no fault. `picket feed --from newest` starts 150 ms away, and a key is written 15 s later.
Expected: the reader has that write. Comes: it starts only once the moves end, and never shows the write.
--control: the number of chains stays.
"""
import os, subprocess, threading, time
from lib import CONTROL, ENV, PICKET, Cluster, now, run, say, until
from petrel_lib import far


def story():
    with Cluster(3, 64, init=["--replicas=3"]) as c:
        group, end = c.new_port(), now() + 30
        far(c, group, .075)

        def reshape():
            while not CONTROL and now() < end:
                for chains in (512, 64):
                    c.must("settings", f"--chains={chains}")
                    c.picket("status", "--wait=90s")
        reshaping = threading.Thread(target=reshape, daemon=True)
        reshaping.start()
        began, cursors = now(), c.path("cursors")
        feed = [PICKET, "feed", "--from=newest", f"--cursors={cursors}", f"--addr=127.0.0.1:{c.ports['n1']}"]
        reader = subprocess.Popen(feed, env=ENV, stdout=open(c.path("lines"), "w"), group=group)
        threading.Timer(15, lambda: say("SET:", c.conn("n1", 30).ask("SET", "late", 1))).start()
        try:
            took = until("the cursors", lambda: os.path.exists(cursors), 150)
            say(f"the cursors took {took:.1f} s")
            reshaping.join()
            time.sleep(max(0, began + 15 - now()) + 15)
        finally:
            reader.terminate()
        reader.wait(20)
        return '"late"' not in open(c.path("lines")).read() and f"the cursors took {took:.0f} s, and a write made 15 s after the reader's start never came"


run(story)
