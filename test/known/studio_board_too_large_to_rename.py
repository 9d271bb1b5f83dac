"""A season's board of 150,000 players cannot be frozen with RENAME or COPY.
Promise (docs/commands.md, Limits): those take "about 200,000 small members". No lower figure is given for sorted sets.
Steps: the players p:0 to p:149999 get scores on {season:9}:top, which is then renamed to {season:9}:final.
Expected: OK, or a limit for sorted sets in that row of the page. Comes: ERR request would write more than 8 MiB. In the control it is a plain set."""
from lib import CONTROL, Cluster, run
from studio_lib import PROJECT


def story():
    with open(PROJECT + "/docs/commands.md") as f:
        stated = any("`RENAME` and `COPY`" in line and "sorted" in line for line in f)
    with Cluster() as c:
        db = c.conn("n1", 60)
        for first in range(0, 150000, 2000):
            words = [word for i in range(first, first + 2000) for word in [i * 7919 % 10**6, f"p:{i}"][CONTROL:]]
            assert db.ask("SADD" if CONTROL else "ZADD", "{season:9}:top", *words) == 2000
        if (reply := db.ask("RENAME", "{season:9}:top", "{season:9}:final")) != "OK" and not stated:
            return f"RENAME of 150,000 members got '{reply}'"


run(story)
