"""After a restore with --partial, a repeated transfer pays twice if its UUIDv7 came from a clock that runs ahead.

Promise (docs/backup.md): after a chain's restore, earlier UUIDv7s "get IDEXPIRED, so none is applied twice".
Steps: a client whose clock is 50 s fast sends a gift from chain 0 to chain 1. Chain 0 loses its disks, and is restored with --partial
from an earlier backup while chain 1 is down. Chain 1 comes back, and the client repeats the gift.
Expected: the payee is paid once. What comes: twice, though the giver has paid once. --control: the client's clock is right.
"""
import uuid
from lib import CONTROL, Cluster, run, say, until
from recover_lib import brief, chain, insist, settle, steps, tag_in, uuid7


def story():
    with Cluster(nodes=4, chains=2, init=["--replicas=2"]) as c:
        giver, payee = tag_in(1, 2000), tag_in(9000, 11000)
        assert insist(c, "SET", giver + "coins", 1000) == "OK"
        c.must("backup", c.path("backup"))
        id = str(uuid.UUID(int=uuid.UUID(uuid7()).int + (0 if CONTROL else 50_000 << 80)))
        gift = ("TRANSFER", giver, id, *steps(("GIVE", giver + "coins", payee + "coins", 50)))
        assert insist(c, *gift) == "DONE"
        home, away = chain(c, 0)["members"], chain(c, 1)["members"]
        c.stop(*home, *away)
        c.wipe(*home)
        c.start(*home)
        until("the loss to show", lambda: chain(c, 0).get("lost"))
        code, said = c.picket("restore", c.path("backup"), "--chain=0", "--partial")
        say(f"the restore exits with {code}\n" + brief(said))
        c.start(*away)
        settle(c)
        say("the repeat gets", insist(c, *gift))
        coins = [insist(c, "GET", tag + "coins") for tag in (giver, payee)]
        if coins[1] != "50":
            return f"one gift of 50 has left the giver and the payee with {coins}"


run(story)
