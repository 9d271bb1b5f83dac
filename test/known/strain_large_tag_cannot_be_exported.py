"""Promise (docs/erasing.md): TAGEXPORT shows all of a tag, at any size while the keys' names take at most 4 MiB.
Steps: a tag gets 220,000 keys of 300 bytes, whose names take under 4 MiB. On the idle, healthy cluster, TAGEXPORT is tried five times.
Expected: the export, or an ERR that names a limit. What comes: "UNAVAILABLE the chain did not answer the read in time".
--saves has 700 keys of 1 MB instead. --control has 20,000 small keys."""
import os, sys, time
from lib import CONTROL, Cluster, now, run, say
from strain_lib import peak_memory

KEYS, SIZE, BATCH = (20000, 300, 2000) if CONTROL else (700, 1000000, 1) if "--saves" in sys.argv else (220000, 300, 2000)


def story():
    with Cluster(nodes=1, chains=2, init=["--replicas=1"]) as c:
        conn = c.conn("n1", 60)
        for i in range(0, KEYS, BATCH):
            assert conn.ask("MSET", *(x for j in range(i, i + BATCH) for x in (f"{{g}}:{j}", os.urandom(SIZE // 2).hex()))) == "OK"
        time.sleep(3)
        failures = []
        for _ in range(5):
            began, reply = now(), conn.ask("TAGEXPORT", "{g}")
            say(f"after {now() - began:.1f} s:", f"{len(reply)} commands" if isinstance(reply, list) else reply)
            failures += [reply] if str(reply)[:12] == "UNAVAILABLE " else []
            time.sleep(1)
        say("peak:", peak_memory(c, "n1"), "MB")
        return failures and f"{len(failures)} of 5 exports of {KEYS} keys got: {failures[0]}"


run(story)
