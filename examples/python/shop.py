"""A shop's rules. Every call may be repeated, by any process, and takes effect once. day.py plays them all."""

import json
import time
from contextlib import suppress

from picket import IDReused, Refused, Step, Store

# Gifts and bids wait here, each under a name that is unique in the game. A busy game has many such tags, and picks by recipient or lot.
ESCROW = "{escrow}"


def braced(kind: str, name: str) -> str:
    return f"{{{kind}#{name.encode().hex()}}}" if "}" in name else f"{{{kind}:{name}}}"  # A tag ends at its first brace.


def player_tag(player: str) -> str:
    return braced("p", player)


def line(tag: str, coins: int, what: str) -> Step:
    """Each change to a wallet has a line in its ledger, from which books.py closes the day."""
    return ("XADD", f"{tag}:ledger", "*", "coins", coins, "for", what)


def positive(coins: int) -> int:
    if coins <= 0:
        raise ValueError(f"an amount must be above 0, not {coins}")
    return coins


class Shop:
    """Its Store must have decode_responses. A call returns False if it was refused."""

    def __init__(self, store: Store) -> None:
        self.store = store

    def _transfer(self, home: str, request_id: str, steps: list[Step]) -> bool:
        try:
            self.store.transfer(home, request_id, steps)
        except Refused:
            return False
        return True

    def credit(self, receipt: str, player: str, coins: int) -> bool:
        """Pays out an app store's receipt. The ID is under the receipt's tag, so it pays once in the whole game."""
        home, tag = braced("receipt", receipt), player_tag(player)
        try:
            return self._transfer(home, "pay", [
                ("INCRBY", f"{tag}:wallet", positive(coins)),
                line(tag, coins, "payment"),
                ("XADD", f"{home}:paid", "*", "player", player, "coins", coins),
            ])
        except IDReused:  # by another player, or for another amount
            return False

    def refund(self, receipt: str, ticket: str) -> bool:
        """Takes a receipt's coins back, if the player still has them. A refusal is final, so each ticket is a new try."""
        return self._reverse(receipt, f"refund:{ticket}", "SPEND", "refund")

    def charge_back(self, receipt: str) -> bool:
        """Takes a receipt's coins back, even if that leaves a debt."""
        return self._reverse(receipt, "chargeback", "DECRBY", "chargeback")

    def _reverse(self, receipt: str, request_id: str, take: str, what: str) -> bool:
        home = braced("receipt", receipt)
        paid = self.store.read("XRANGE", f"{home}:paid", "-", "+")
        if not paid:  # No ID is spent, so this works once the payment has come.
            raise LookupError(f"receipt {receipt} has not been paid")
        _, player, _, coins = paid[0][1]
        tag = player_tag(player)
        return self._transfer(home, request_id, [
            ("REQUIRE", "EQ", 0, "SISMEMBER", f"{tag}:reversed", receipt),  # A refund and a chargeback exclude each other.
            ("SADD", f"{tag}:reversed", receipt),
            (take, f"{tag}:wallet", coins),
            line(tag, -int(coins), what),
        ])

    def open_drop(self, item: str, units: int) -> None:
        drop = braced("drop", item)
        self.store.txn(drop, "open", [("HINCRBY", f"{drop}:stock", item, positive(units))])

    def claim(self, order: str, player: str, item: str, price: int, limit: int) -> bool:
        """Sells one unit of a drop, unless the player has the limit already."""
        tag = player_tag(player)
        return self._transfer(tag, f"order:{order}", [
            ("REQUIRE", "LT", limit, "HGET", f"{tag}:inventory", item),
            ("SPEND", f"{tag}:wallet", price),
            ("HGIVE", f"{braced('drop', item)}:stock", f"{tag}:inventory", item, 1),
            line(tag, -price, "purchase"),
        ])

    def send_gift(self, gift: str, sender: str, recipient: str, coins: int, until: int) -> bool:
        """Holds coins for the recipient. They go back if the gift is unopened at `until`, in Unix seconds."""
        return self._hold(gift, sender, coins, until, f"{ESCROW}:gifts:{recipient}")

    def open_gifts(self, player: str) -> int:
        gifts = self.store.read("ZRANGE", f"{ESCROW}:gifts:{player}", 0, -1)
        return sum(self._pay_out(gift, player) for gift in gifts)

    def bid(self, bid: str, player: str, lot: str, coins: int, until: int) -> bool:
        """Holds a bid's coins. They go back at `until`, unless it has won."""
        return self._hold(bid, player, coins, until, f"{ESCROW}:bids:{lot}")

    def close_auction(self, lot: str) -> bool:
        """Sells the lot, once, for the highest bid."""
        best = self.store.read("ZREVRANGE", f"{ESCROW}:bids:{lot}", 0, 0)
        ending = best and self._ending(best[0])
        if not ending:
            return False
        winner, coins, steps = ending
        return self._transfer(player_tag(winner), f"win:{best[0]}", [
            *steps,
            ("REQUIRE", "EQ", 0, "HEXISTS", f"{ESCROW}:lots", lot),
            ("HSET", f"{ESCROW}:lots", lot, 1),
            ("HGIVE", f"{ESCROW}:lots", f"{player_tag(winner)}:inventory", lot, 1),
            ("SPEND", f"{ESCROW}:wallet", coins),
            line(ESCROW, -coins, "auction"),
        ])

    def sweep(self) -> int:
        """Gives back the gifts and bids whose time is up. Run it every second, in as many processes as you like."""
        due = self.store.read("ZRANGEBYSCORE", f"{ESCROW}:due", "-inf", time.time(), "LIMIT", 0, 1000)
        return sum(self._pay_out(hold) for hold in due)

    def _hold(self, hold: str, player: str, coins: int, until: int, listing: str) -> bool:
        tag = player_tag(player)
        return self._transfer(tag, f"hold:{hold}", [
            ("REQUIRE", "EQ", 0, "HEXISTS", f"{ESCROW}:holds", hold),
            ("GIVE", f"{tag}:wallet", f"{ESCROW}:wallet", coins),
            ("HSET", f"{ESCROW}:holds", hold, json.dumps([player, coins, listing], separators=(",", ":"), ensure_ascii=False)),
            ("ZADD", f"{ESCROW}:due", until, hold),
            ("ZADD", listing, coins, hold),
            line(tag, -coins, "move"),
            line(ESCROW, coins, "move"),
        ])

    def _ending(self, hold: str) -> tuple[str, int, list[Step]] | None:
        """Returns a hold's owner and coins, and the steps that end it. Of all transfers with those steps, one succeeds."""
        record = self.store.read("HGET", f"{ESCROW}:holds", hold)
        if record is None:
            return None
        owner, coins, listing = json.loads(record)
        return owner, coins, [
            ("REQUIRE", "EQ", record, "HGET", f"{ESCROW}:holds", hold),
            ("HDEL", f"{ESCROW}:holds", hold),
            ("ZREM", f"{ESCROW}:due", hold),
            ("ZREM", listing, hold),
        ]

    def _pay_out(self, hold: str, player: str | None = None) -> bool:
        """Ends a hold, and gives its coins to the player, or else back to their owner."""
        ending = self._ending(hold)
        if not ending:
            return False
        owner, coins, steps = ending
        tag = player_tag(owner if player is None else player)
        return self._transfer(tag, f"end:{hold}", [
            *steps,
            ("GIVE", f"{ESCROW}:wallet", f"{tag}:wallet", coins),
            line(ESCROW, -coins, "move"),
            line(tag, coins, "move"),
        ])

    def grant_to_all(self, grant: str, coins: int) -> int:
        """Gives every player coins, and returns how many have them. If it is cut short, run it again."""
        players = 0
        for wallet in self.store.scan("{p[:#]*}:wallet"):
            tag = wallet.removesuffix(":wallet")
            with suppress(Refused):  # The player was erased meanwhile.
                self.store.txn(tag, f"grant:{grant}", [
                    ("REQUIRE", "EQ", 1, "EXISTS", wallet), ("INCRBY", wallet, positive(coins)), line(tag, coins, "grant"),
                ])
                players += 1
        return players
