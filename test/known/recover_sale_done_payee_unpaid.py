"""After `restore --chain`, a repeat of a sale says DONE, but one payee is never paid, and is not listed. This is the README's known issue, second case.

Promise 6 (docs/promises.md): "A transfer takes effect on all its sides once, or on none". docs/transfers.md: DONE means "all sides have
their goods". docs/backup.md: a transfer with further payees "has a line for its away half and for each payee".
Steps: buyer, seller and smith are in chains 0, 1 and 2. After a backup the smith's chain goes down, and a sale pays the seller, and waits for
the smith. Chain 0 loses its disks, the smith's chain returns, and chain 0 is restored.
Expected: the smith is paid, or has a line in the list, or the repeat does not say DONE. What comes: only the seller is listed, and the repeat says DONE.
--ended: the smith is in the buyer's chain, and the sale has ended well before the loss. The known issue speaks only of sales that were
under way, but the same comes.
--control: the smith's chain stays up.
"""
import sys, time
from lib import CONTROL, Cluster, run, say, until
from recover_lib import brief, chain, insist, lose, steps, tag_in

ENDED = "--ended" in sys.argv and not CONTROL


def story():
    with Cluster(nodes=6, chains=3, init=["--replicas=2"]) as c:
        buyer, seller = tag_in(1, 2000) + ":coins", tag_in(6000, 10000) + ":coins"
        smith = (tag_in(2001, 5000) if ENDED else tag_in(11000, 16000)) + ":coins"
        sale = steps(("GIVE", buyer, seller, 270), ("GIVE", buyer, smith, 10))
        assert insist(c, "SET", buyer, 1000) == "OK"
        c.must("backup", c.path("backup"))
        home, down = chain(c, 0)["members"], [] if CONTROL or ENDED else chain(c, 2)["members"]
        c.stop(*down)
        assert c.ask(home[0], "TRANSFER", buyer, "sale-1", "NOWAIT", *sale) == "PENDING"
        until("the seller's pay", lambda: c.ask(home[0], "GET", seller) == "270")
        time.sleep(2)
        say("before the loss, OUTCOME says", c.ask(home[0], "OUTCOME", buyer, "sale-1"))
        c.stop(*home)
        c.start(*down)
        assert lose(c, 0, home) == [0]
        code, said = c.picket("restore", c.path("backup"), "--chain=0")
        say(f"the restore exits with {code}\n" + brief(said))
        if code:
            return None
        repeat = insist(c, "TRANSFER", buyer, "sale-1", *sale)
        time.sleep(2)
        wallets = [insist(c, "GET", key) for key in (buyer, seller, smith)]
        say("a repeat gets", repeat, "| the coins of buyer, seller and smith:", wallets)
        if repeat == "DONE" and wallets[2] != "10" and smith not in said:
            return f"the repeat says DONE, but the smith has {wallets[2]} coins and no line in the list"


run(story)
