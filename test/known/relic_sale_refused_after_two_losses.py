"""With the buyer's and the seller's chains both lost, a sale that has paid a further payee can end as refused.

Promise: a transfer happens on all sides or on none.
Steps: buyer, seller and smith are in chains 0, 1 and 2. The archive ends while the sale is pending. The seller then gets the sword,
and the sale is done. Chains 0 and 1 are lost, and restored with --partial.
Expected: the sale stays done. What comes: the buyer has the price back, and the smith keeps the royalty.
--control: without --partial.
"""
import signal, time
from lib import CONTROL, Cluster, run, say, until
from recover_lib import brief, chain, insist, settle, start_archive, steps, stop_archive, tag_in, uuid7


def story() -> str | None:
    with Cluster(nodes=6, chains=3, init=["--replicas=2"]) as c:
        buyer, seller, smith = (tag_in(first, first + 2000) for first in (1, 6000, 12000))
        assert insist(c, "SET", buyer + "coins", 1000) == "OK"
        start_archive(c, c.path("archive"))
        home, away, id = chain(c, 0)["members"], chain(c, 1)["members"], uuid7()
        c.stop(*away)
        sale = steps(("HMOVE", seller + "items", buyer + "items", "sword", "9"),
                     ("GIVE", buyer + "coins", seller + "coins", 270), ("GIVE", buyer + "coins", smith + "coins", 10))
        assert c.ask(home[0], "TRANSFER", buyer, id, "NOWAIT", *sale) == "PENDING"
        time.sleep(4)
        stop_archive(c, signal.SIGKILL)
        c.stop(*home)
        c.start(*away)
        insist(c, "HSET", seller + "items", "sword", "9")
        c.start(*home)
        until("the sale", lambda: insist(c, "OUTCOME", buyer, id) == "DONE")
        settle(c)
        both = chain(c, 0)["members"] + chain(c, 1)["members"]
        c.stop(*both)
        c.wipe(*both)
        c.start(*both)
        until("the loss to show", lambda: chain(c, 0).get("lost") and chain(c, 1).get("lost"))
        for lost in (0, 1):
            say(brief(c.picket("restore", c.path("archive"), f"--chain={lost}", *([] if CONTROL else ["--partial"]))[1]))
        settle(c)
        until("the sale's end", lambda: insist(c, "OUTCOME", buyer, id) != "PENDING")
        outcome = insist(c, "OUTCOME", buyer, id)
        coins = [insist(c, "GET", tag + "coins") for tag in (buyer, seller, smith)]
        say("the buyer, the seller and the smith have", coins, "and OUTCOME gives", outcome)
        if outcome != "DONE" and coins[2]:
            return f"the smith keeps the royalty of a sale that ends with {outcome}"
        return None


run(story)
