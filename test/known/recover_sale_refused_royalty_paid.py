"""After `restore --chain`, a sale is REFUSED although its royalty stays paid. This is the README's known issue, first case.

Promise 6 (docs/promises.md): "A transfer takes effect on all its sides once, or on none". docs/transfers.md: after REFUSED "all sides
have what they had before". docs/backup.md: transfers up to the restored time "are finished, once".
Steps: buyer and seller are in chain 0, the smith in chain 1, a friend in chain 2. The friend's chain is down, so the seller's gift of
his only sword to her is pending, and the sale's away half waits for it. The archive stores that and dies. The seller gets a second sword,
the friend's chain returns, and the sale is DONE. Chain 0 loses its disks, and is restored.
Expected: the sale is whole or absent. What comes: OUTCOME says REFUSED, the buyer has no sword, and has still paid the smith 10 coins.
--control: the sale has no royalty.
"""
import signal, time
from lib import CONTROL, Cluster, run, say, until
from recover_lib import brief, chain, insist, lose, settle, start_archive, steps, stop_archive, tag_in


def story():
    with Cluster(nodes=6, chains=3, init=["--replicas=2"]) as c:
        buyer, seller, smith, friend = tag_in(1, 2000), tag_in(2001, 5000), tag_in(6000, 10000), tag_in(11000, 16000)
        sword = lambda giver, taker: ("HGIVE", giver + ":bag", taker + ":bag", "sword", 1)
        coins = lambda taker, n: ("GIVE", buyer + ":coins", taker + ":coins", n)
        sale = steps(sword(seller, buyer), coins(seller, 270), *([] if CONTROL else [coins(smith, 10)]))
        assert insist(c, "SET", buyer + ":coins", 1000) == "OK" and insist(c, "HSET", seller + ":bag", "sword", 1) == 1
        start_archive(c, c.path("archive"), "--recent-every=200ms")
        head, down = chain(c, 0)["members"][0], chain(c, 2)["members"]
        c.stop(*down)
        assert c.ask(head, "TRANSFER", seller, "gift-1", "NOWAIT", *steps(sword(seller, friend))) == "PENDING"
        assert c.ask(head, "TRANSFER", buyer, "sale-1", "NOWAIT", *sale) == "PENDING"
        time.sleep(2)
        stop_archive(c, signal.SIGKILL)
        assert c.ask(head, "HINCRBY", seller + ":bag", "sword", 1) == 1
        c.start(*down)
        until("both to end", lambda: c.ask(head, "OUTCOME", buyer, "sale-1") == c.ask(head, "OUTCOME", seller, "gift-1") == "DONE")
        settle(c)
        assert lose(c, 0) == [0]
        code, said = c.picket("restore", c.path("archive"), "--chain=0")
        say(f"the restore exits with {code}\n" + brief(said))
        if code == 1:
            return None
        until("the sale to end", lambda: insist(c, "OUTCOME", buyer, "sale-1") != "PENDING")
        outcome = str(insist(c, "OUTCOME", buyer, "sale-1"))
        wallets = [insist(c, "GET", p + ":coins") for p in (buyer, seller, smith)]
        say("OUTCOME:", outcome, "| the coins of buyer, seller and smith:", wallets)
        if outcome.startswith(("REFUSED", "HELD")) and wallets != ["1000", None, None]:
            return f"the sale is refused, but buyer, seller and smith have {wallets}"


run(story)
