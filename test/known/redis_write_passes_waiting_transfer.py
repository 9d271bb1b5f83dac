"""A TRANSFER gets UNAVAILABLE, since a pending one holds its goods, and a write in a later part of the pipeline runs. A client that sends the TRANSFER again
by itself, as redis-py does, moves what that write brought. In the control the pipeline arrives whole."""
from lib import *


def story():
    with Cluster(nodes=8, chains=32) as c:
        members = [chain["members"] for chain in c.status()["chains"]]
        short, whole, victim = next((i, j, n) for i, a in enumerate(members) for j, b in enumerate(members) for n in a if n not in b)
        db, home = c.conn(members[whole][0], 30), f"{{{c.keys[whole]}}}"
        gift = lambda name: ("TRANSFER", home, name, "NOWAIT", 4, "GIVE", home + "wallet", f"{{{c.keys[short]}}}wallet", 5)
        c.stop("m1", "m2")
        time.sleep(3)
        c.stop(victim)
        time.sleep(3)
        assert db.many([("SET", home + "wallet", 5), gift("first")]) == ["OK", "PENDING"]
        pipeline = [gift("second"), ("SET", home + "wallet", 100)]
        for part in [pipeline] if CONTROL else [pipeline[:1], pipeline[1:]]:
            db.s.sendall(b"".join(encode(*r) for r in part))
            time.sleep(0.2)
        replies = [parse(db.f) for _ in pipeline]
        db.many([r for r, reply in zip(pipeline, replies) if "UNAVAILABLE" in str(reply)])
        if (wallet := db.ask("GET", home + "wallet")) == "95":
            return f"the replies were {replies}, and after the retry the wallet that was last set to 100 has {wallet}"


run(story)
