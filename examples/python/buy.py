"""Buys an item exactly once, with redis-py.

    python3 buy.py HOST PORT PLAYER ORDER ITEM PRICE
"""

import random
import sys
import time

from redis.cluster import ClusterNode, RedisCluster
from redis.exceptions import ClusterDownError, MovedError, RedisClusterException, RedisError, ResponseError


class Refused(Exception):
    """A step was refused, and nothing was applied. The same ID will always get this answer."""


class InDoubt(Exception):
    """The TXN may or may not have been applied. Commit it again later, with the same ID."""


class Erased(Exception):
    """The ID has been used, and its player erased since. The text says whether it was applied."""


class Store:
    """A RedisCluster that is made anew after it has failed to read the cluster's map. redis-py 4.3 may never manage that again."""

    def __init__(self, host, port):
        self.addresses, self.cluster = [(host, port)], None

    def execute_command(self, *words):
        if not self.cluster:
            nodes = [ClusterNode(*address) for address in self.addresses]
            self.cluster = RedisCluster(startup_nodes=nodes, socket_timeout=2, decode_responses=True)
            self.addresses = self.addresses[:1] + [(node.host, node.port) for node in self.cluster.get_primaries()]
        try:
            return self.cluster.execute_command(*words)
        except RedisClusterException:
            self.cluster = None
            raise


def commit(store: Store, key: str, request_id: str, steps: list[tuple], patience: float = 30) -> list:
    """Applies the steps together, unless the ID has been used, and returns the replies of its first use."""
    request = ["TXN", key, request_id, *(word for step in steps for word in (len(step), *step))]
    deadline = time.monotonic() + patience
    while True:
        try:
            # Every attempt has the same ID. That alone makes a retry safe.
            replies = store.execute_command(*request)
            if not isinstance(replies, list):
                raise ValueError(f"{request_id} was not used by a TXN of {key}")
            return replies
        except (MovedError, ClusterDownError) as error:
            trouble = error
        except ResponseError as error:
            prefix = str(error).split()[0]
            if prefix == "REFUSED":
                raise Refused(error) from error
            if prefix == "IDREUSED" and "another hash tag" not in str(error):  # Otherwise OUTCOME may tell of another player.
                # An earlier attempt had other steps, such as another price. It may have paid, so a new ID could charge twice.
                request = ["OUTCOME", key, request_id]
                continue
            if prefix == "IDERASED":
                raise Erased(error) from error
            if prefix == "IDEXPIRED":
                raise InDoubt(error) from error
            if prefix not in ("UNAVAILABLE", "INDOUBT", "NOSPACE"):
                raise  # The request is wrong, and will stay so.
            trouble = error
        except (RedisError, RedisClusterException) as error:  # such as a broken connection
            trouble = error
        # Even after UNAVAILABLE it is in doubt, since an earlier attempt may have got through.
        if time.monotonic() > deadline:
            raise InDoubt(trouble) from trouble
        time.sleep(random.uniform(0.05, 0.25))


def buy(store, player, order, item, price):
    """Returns the coins that the order left. Its number is the ID, so another process can retry it, even at another price."""
    tag = f"{{p#{player.encode().hex()}}}" if "}" in player else f"{{p:{player}}}"  # A tag ends at its first brace.
    replies = commit(store, tag, f"order:{order}", [
        ("SPEND", f"{tag}:wallet", price),  # Unlike DECRBY, it takes only a price above 0.
        ("HINCRBY", f"{tag}:inventory", item, 1),
        ("XADD", f"{tag}:ledger", "*", "order", order, "item", item, "coins", -price),
    ])
    return replies[-3]  # The order's first attempt may have had conditions before these steps.


if __name__ == "__main__":
    host, port, player, order, item, price = sys.argv[1:]
    store = Store(host, int(port))
    try:
        print(f"bought; {buy(store, player, order, item, int(price))} coins left")
    except Refused:
        print("not enough coins")
