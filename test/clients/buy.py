"""Buys a sword with redis-py, repeats the request, and reads from a replica."""

import sys

from redis.cluster import RedisCluster

host, port, player = sys.argv[1:]
wallet, inventory = f"{player}:wallet", f"{player}:inventory"
store = RedisCluster(host=host, port=int(port), read_from_replicas=True, decode_responses=True)


def buy():
    return store.execute_command(
        "TXN", player, "order-1",
        5, "REQUIRE", "GE", 300, "GET", wallet,
        3, "DECRBY", wallet, 300,
        4, "HINCRBY", inventory, "sword", 1,
    )


store.set(wallet, 1000)
first, again = buy(), buy()
replica = store.get_node_from_key(inventory, replica=True)
assert replica != store.get_node_from_key(inventory)
swords = store.execute_command("HGET", inventory, "sword", target_nodes=replica)
print(*first, *again, store.get(wallet), swords)
