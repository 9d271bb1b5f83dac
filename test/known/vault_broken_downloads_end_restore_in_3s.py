"""S3 breaks its answers for six seconds, and `picket restore` gives up after three, although it is to retry for ten minutes.

--control: the spell lasts one second.
"""
import os
from lib import CONTROL, Cluster, now, run
from boards_lib import S3, brief, insist


def story():
    s3 = S3()
    with Cluster(nodes=2, chains=1, init=["--replicas=2"]) as c:
        assert insist(c, "SET", "save", os.urandom(200_000)) == "OK"
        c.must("backup", s3.at("a"))
    with Cluster(nodes=2, chains=1, init=["--replicas=2"]) as c:
        began = now()
        s3.fault = lambda method, name, _: "cut" if method == "GET" and "chain-" in name and now() < began + (1 if CONTROL else 6) else None
        code, said = c.picket("restore", s3.at("a"))
        if code:
            return f"exit {code} after {now() - began:.1f} s: {brief(said)}"


run(story)
