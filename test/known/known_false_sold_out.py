"""The last unit of a drop is held by a claimant who cannot pay, and whose chain is paused for 18 s. A player who can pay
claims it from their own home. That claim waits only 15 s, and ends in HELD. The unit then comes back, unsold.
That is a limit of docs/use/promises.md.
In the control nothing is paused."""
from lib import *


def story():
    with Cluster(nodes=3, chains=3, init=["--replicas=1", "--lease=10s"]) as c:
        drop, poor, rich = (f"{{{k}}}" for k in c.keys)
        heads = [c.members(chain)[0] for chain in range(3)]
        assert len(set(heads)) == 3
        db = c.conn(heads[0], 10)
        assert db.many([("SET", rich + ":wallet", 1000), ("HSET", drop + ":stock", "crown", 1)]) == ["OK", 1]

        def claim(home, player):
            assert db.ask("TRANSFER", home, "claim", "NOWAIT", 4, "GIVE", player + ":wallet", drop + ":takings", 500,
                          5, "HGIVE", drop + ":stock", player + ":inventory", "crown", 1) == "PENDING"

        slow = [] if CONTROL else [heads[1]]
        c.send(signal.SIGSTOP, *slow)
        claim(drop, poor)
        claim(rich, rich)
        time.sleep(2 if CONTROL else 18)
        c.send(signal.SIGCONT, *slow)
        until("both to end", lambda: "PENDING" not in db.many([("OUTCOME", home, "claim") for home in (drop, rich)]))
        if (outcome := db.ask("OUTCOME", rich, "claim")) != "DONE":
            return f"the only player who could pay got {outcome!r}, and {db.ask('HGET', drop + ':stock', 'crown')} crown is in stock"


run(story)
