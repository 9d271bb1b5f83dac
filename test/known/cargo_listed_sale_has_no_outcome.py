"""A restore tells the operator to settle a sale by its OUTCOME, which gives only IDEXPIRED for a UUIDv7.

Promise: K21 and K23, and the restore's own line: "If OUTCOME then says DONE, do nothing. If it is refused, take back" the payees' goods.
Steps: buyer, seller and smith are in chains 0, 1 and 2. The archive ends while two sales with UUIDv7s are pending, and both are then done.
Chains 0 and 1 are lost and restored. One sale is done again, and the other is refused, as in relic_sale_refused_after_two_losses.
Expected: OUTCOME tells which royalty to take back. What comes: the same error for both.
--control: the IDs are no UUIDv7s.
"""
import signal, time
from lib import CONTROL, Cluster, run, say, until
from recover_lib import brief, chain, insist, settle, start_archive, steps, stop_archive, tag_in, uuid7


def story():
    with Cluster(nodes=6, chains=3, init=["--replicas=2"]) as c:
        buyer, seller, smith = (tag_in(first, first + 2000) for first in (1, 6000, 12000))
        ids = {item: item if CONTROL else uuid7() for item in ("sword", "shield")}
        assert insist(c, "SET", buyer + "coins", 1000) == "OK"
        assert insist(c, "HSET", seller + "items", "sword", "9") == 1
        start_archive(c, c.path("archive"))
        home, away = chain(c, 0)["members"], chain(c, 1)["members"]
        c.stop(*away)
        for item, id in ids.items():
            sale = steps(("HMOVE", seller + "items", buyer + "items", item, "9"),
                         ("GIVE", buyer + "coins", seller + "coins", 270), ("GIVE", buyer + "coins", smith + "coins", 10))
            assert c.ask(home[0], "TRANSFER", buyer, id, "NOWAIT", *sale) == "PENDING"
        time.sleep(4)
        stop_archive(c, signal.SIGKILL)
        c.stop(*home)
        c.start(*away)
        insist(c, "HSET", seller + "items", "shield", "9")
        c.start(*home)
        until("the sales", lambda: all(insist(c, "OUTCOME", buyer, id) == "DONE" for id in ids.values()))
        settle(c)
        both = chain(c, 0)["members"] + chain(c, 1)["members"]
        c.stop(*both)
        c.wipe(*both)
        c.start(*both)
        until("the loss to show", lambda: chain(c, 0).get("lost") and chain(c, 1).get("lost"))
        lists = "".join(c.picket("restore", c.path("archive"), f"--chain={id}")[1] + "\n" for id in (0, 1))
        say("the restores say\n" + brief(lists))
        settle(c)
        time.sleep(5)
        outcomes = [str(insist(c, "OUTCOME", buyer, id)) for id in ids.values()]
        say("buyer, seller and smith have", [insist(c, "GET", tag + "coins") for tag in (buyer, seller, smith)], outcomes)
        if "If OUTCOME" in lists and outcomes[0] == outcomes[1] != "DONE":
            return f"OUTCOME gives the same for the sale that is whole and the one that is not: {outcomes[0]}"


run(story)
