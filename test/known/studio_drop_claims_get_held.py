"""Claims on a drop end in HELD, for good, though the drop is the home of all of them, it has stock, and the players can pay.
Promise (docs/transfers.md, A drop): "Make either the player or the drop the home of all claims. Then no claim gets HELD, and exactly the stock is sold."
Steps: 100 players each try to buy an offer that is gone, and then claim one of 100 crowns. A node of the market's chain, which has neither
the players nor the drop, is paused, so their coins are away until it has been failed over, in about a second.
Expected: 100 crowns are sold. Comes: most claims get HELD, since the drop's away halves want the players' coins, and over 64 are under way.
In the control no node is paused. With --player-home the players are the homes, and the promise holds."""
import signal, sys
from lib import CONTROL, Cluster, run, say, slot, until
from studio_lib import flat

PLAYERS = 100


def story():
    with Cluster(7, 8) as c:
        chains = c.status()["chains"]
        own, shelf, paused = next((a, b, n) for a in range(8) for b in range(8) for n in chains[b]["members"] if n not in chains[a]["members"])
        other = next((i for i in range(8) if i != own and paused not in chains[i]["members"]), own)
        market, drop = "{%s}" % c.keys[shelf], "{%s}" % c.keys[other]
        low, high = chains[own]["slots"]
        players = [p for p in (f"{{p:{i}}}" for i in range(5000)) if low <= slot(p) <= high][:PLAYERS]
        head = chains[own]["members"][0]
        db = c.conn(head, 30)
        db.many([("HSET", drop + ":stock", "crown", PLAYERS)] + [("SET", p + ":wallet", 500) for p in players])
        claims = [("TRANSFER", p if "--player-home" in sys.argv else drop, "crown-" + p, "NOWAIT",
                   *flat([("GIVE", p + ":wallet", drop + ":takings", 500), ("HGIVE", drop + ":stock", p + ":inventory", "crown", 1)])) for p in players]
        if not CONTROL:
            c.send(signal.SIGSTOP, paused)
        db.many([("TRANSFER", p, "offer-1", "NOWAIT", *flat([("GIVE", p + ":wallet", market + ":takings", 300),
                                                           ("HGIVE", market + ":goods", p + ":inventory", "sword", 1)])) for p in players])
        outcomes = []

        def ended():
            outcomes[:] = [str(reply).split()[0] for reply in db.many(claims)]
            return not {"PENDING", "UNAVAILABLE", "INDOUBT"} & set(outcomes)
        until("the claims to end", ended)
        c.send(signal.SIGCONT, paused)
        until("the refunds", lambda: all(str(r).startswith("REFUSED") for r in db.many([("OUTCOME", p, "offer-1") for p in players])))
        left, rich = db.ask("HGET", drop + ":stock", "crown"), db.many([("GET", p + ":wallet") for p in players]).count("500")
        say({word: outcomes.count(word) for word in set(outcomes)})
        if "HELD" in outcomes:
            return f"{outcomes.count('HELD')} of {PLAYERS} claims got HELD; {left} crowns are unsold, and {rich} claimants still have the price"


run(story)
