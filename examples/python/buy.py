"""Buys an item exactly once.

    pip install ../../client/python && python3 buy.py HOST PORT PLAYER ORDER ITEM PRICE
"""

import sys

from picket import IDReused, PicketError, Refused, Store

from shop import player_tag


def buy(store: Store, player: str, order: str, item: str, price: int) -> int:
    """Returns the coins that the order left. Its number is the ID, so another process can retry it, even at another price."""
    tag, request_id = player_tag(player), f"order:{order}"
    try:
        replies = store.txn(tag, request_id, [
            ("SPEND", f"{tag}:wallet", price),  # Unlike DECRBY, it takes only a price above 0.
            ("HINCRBY", f"{tag}:inventory", item, 1),
            ("XADD", f"{tag}:ledger", "*", "coins", -price, "for", "purchase", "order", order, "item", item),
        ])
    except IDReused as reuse:
        if reuse.first_applied is None:  # The outcome may be another player's.
            raise
        replies = store.outcome(tag, request_id)  # The order had another price. It may be paid, so a new ID could charge twice.
    return replies[-3]  # The order's first attempt may have had conditions before these steps.


if __name__ == "__main__":
    if len(sys.argv) != 7:
        sys.exit(__doc__)
    host, port, player, order, item, price = sys.argv[1:]
    try:
        print(f"bought; {buy(Store(f'{host}:{port}'), player, order, item, int(price))} coins left")
    except Refused:
        print("not enough coins")
    except (PicketError, ValueError) as error:
        sys.exit(f"{type(error).__name__}: {error}")
