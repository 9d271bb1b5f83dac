"""A transfer is refused for good with "has too little to take", though the goods are only held, and then come back.
Promise (docs/transfers.md, Goods that are held): Picket says that only if no refund could change it; otherwise UNAVAILABLE at home, or HELD away.
Steps: a player has a stack of 3 arrows. A sale takes the whole stack with HMOVE, while a member of the buyer's chain is paused for a moment.
The player gives one arrow away with HGIVE. The buyer cannot pay, so the stack comes back.
Expected: UNAVAILABLE, and DONE when it is sent again. Comes: a final REFUSED. In the control the sale takes the stack with HGIVE ... PRUNE."""
import signal
from lib import CONTROL, Cluster, run, say, until
from trades_lib import flat


def story():
    with Cluster(6, 2, init=["--replicas=3"]) as c:
        seller, buyer = ("{%s}" % key for key in c.keys)
        db, paused = c.conn(c.members(0)[0]), next(n for n in c.members(1) if n not in c.members(0))
        assert db.ask("HSET", seller + ":bag", "arrows", 3) == 1
        stack = ("HGIVE", seller + ":bag", buyer + ":bag", "arrows", 3, "PRUNE") if CONTROL else ("HMOVE", seller + ":bag", buyer + ":bag", "arrows", 3)
        gift = ("TRANSFER", seller, "gift", *flat([("HGIVE", seller + ":bag", "{friend}:bag", "arrows", 1)]))
        c.send(signal.SIGSTOP, paused)
        assert db.ask("TRANSFER", seller, "sale", "NOWAIT", *flat([stack, ("GIVE", buyer + ":wallet", seller + ":wallet", 5)])) == "PENDING"
        first = db.ask(*gift)
        assert db.ask("OUTCOME", seller, "sale") == "PENDING"
        c.send(signal.SIGCONT, paused)
        until("the refund", lambda: db.ask("HGET", seller + ":bag", "arrows") == "3")
        again = db.ask(*gift)
        say("first:", first, "| again:", again)
        if "too little" in str(first):
            return f"while the arrows were held the gift got '{first}'; they came back, and its repeat got '{again}'"


run(story)
