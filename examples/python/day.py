"""Plays a day in the shop, with twelve new players. Kill a node meanwhile, and it prints the same.

    pip install ../../client/python && python3 day.py [HOST:PORT]
"""

import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from picket import PicketError, Store, new_id

from shop import Shop

PLAYERS = 12


def at_once(what: str, count: int, call: Callable[[int], int]) -> None:
    with ThreadPoolExecutor(count) as pool:
        print(f"{what}: {sum(pool.map(call, range(count)))} of {count}", flush=True)


def play(shop: Shop) -> None:
    day = new_id()[-8:]
    hat, lot, soon = f"hat-{day}", f"crown-{day}", int(time.time()) + 2

    def player(i: int) -> str:
        return f"{day}-{i % PLAYERS}"

    at_once("large receipts paid", PLAYERS, lambda i: shop.credit(f"{day}-large-{i}", player(i), 1000))
    at_once("small receipts paid", PLAYERS, lambda i: shop.credit(f"{day}-small-{i}", player(i), 200))
    at_once("paid again to another player", PLAYERS, lambda i: shop.credit(f"{day}-small-{i}", player(i + 1), 200))
    at_once("refunds, of four receipts asked for twice", 8, lambda i: shop.refund(f"{day}-small-{i % 4}", f"ticket-{i}"))

    shop.open_drop(hat, 20)
    at_once("hats sold, of 20 at two each", 3 * PLAYERS, lambda i: shop.claim(f"hat-{i}", player(i), hat, 100, limit=2))

    at_once("gifts sent", PLAYERS, lambda i: shop.send_gift(f"{day}-gift-{i}", player(i), player(i + 1), 50, soon))
    at_once("gifts opened", PLAYERS // 2, lambda i: shop.open_gifts(player(2 * i)))
    shop.send_gift(f"{day}-patient", player(0), player(1), 5, soon + 3600)
    at_once("bids made", PLAYERS, lambda i: shop.bid(f"{day}-bid-{i}", player(i), lot, 10 + i, soon))
    at_once("crowns sold", 1, lambda _: shop.close_auction(lot))
    at_once("crowns sold again", 1, lambda _: shop.close_auction(lot))

    at_once("refunds of spent coins", 1, lambda _: shop.refund(f"{day}-large-3", "ticket"))
    at_once("chargebacks of spent coins", 2, lambda i: shop.charge_back(f"{day}-large-{i}"))
    at_once("chargebacks of refunded receipts", 2, lambda i: shop.charge_back(f"{day}-small-{i}"))

    while time.time() <= soon:
        time.sleep(0.1)
    print("gifts and bids given back:", shop.sweep())
    for _ in range(2):
        print("players with the grant:", shop.grant_to_all(day, 25))


if __name__ == "__main__":
    try:
        play(Shop(Store(sys.argv[1:] or "127.0.0.1:7000", patience=90, decode_responses=True)))
    except PicketError as error:
        sys.exit(f"{type(error).__name__}: {error}")
