"""With the buyer's and the seller's chains both lost, a sale that has paid a payee ends as refused.

Promise: a transfer happens on all sides once, or on none.
Steps: buyer, seller and smith are in chains 0, 1 and 2. The archive ends while a sale is pending. The seller then gets the sword,
and the sale is done. Chains 0 and 1 lose their disks, and are restored from that archive.
Expected: the sale stays DONE, and its away half is listed. What comes: it is listed, but refused, and the smith keeps the royalty.
--control: the seller has the sword from the start.
"""
import signal, time
from lib import CONTROL, Cluster, run, say, until
from recover_lib import brief, chain, insist, settle, start_archive, steps, stop_archive, tag_in


def story():
    with Cluster(nodes=6, chains=3, init=["--replicas=2"]) as c:
        buyer, seller, smith = (tag_in(first, first + 2000) for first in (1, 6000, 12000))
        sale = steps(("HMOVE", seller + "items", buyer + "items", "sword", "9"),
                     ("GIVE", buyer + "coins", seller + "coins", 270), ("GIVE", buyer + "coins", smith + "coins", 10))
        assert insist(c, "SET", buyer + "coins", 1000) == "OK"
        if CONTROL:
            assert insist(c, "HSET", seller + "items", "sword", "9") == 1
        start_archive(c, c.path("archive"))
        home, away = chain(c, 0)["members"], chain(c, 1)["members"]
        c.stop(*away)
        assert c.ask(home[0], "TRANSFER", buyer, "sale-1", "NOWAIT", *sale) == "PENDING"
        time.sleep(8)
        stop_archive(c, signal.SIGKILL)
        c.stop(*home)
        c.start(*away)
        insist(c, "HSET", seller + "items", "sword", "9")
        c.start(*home)
        until("the sale", lambda: insist(c, "OUTCOME", buyer, "sale-1") == "DONE")
        settle(c)
        both = chain(c, 0)["members"] + chain(c, 1)["members"]
        c.stop(*both)
        c.wipe(*both)
        c.start(*both)
        until("the loss to show", lambda: chain(c, 0).get("lost") and chain(c, 1).get("lost"))
        for id in (0, 1):
            code, said = c.picket("restore", c.path("archive"), f"--chain={id}")
            say(f"chain {id}'s restore exits with {code}\n" + brief(said))
            assert code in (0, 3)
        until("the sale's end", lambda: insist(c, "OUTCOME", buyer, "sale-1") != "PENDING")
        coins = [insist(c, "GET", tag + "coins") for tag in (buyer, seller, smith)]
        if coins[0] == "990":
            return f"a sale that was DONE is now refused, and buyer, seller and smith have {coins}"


run(story)
