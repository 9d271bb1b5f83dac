"""Uses MULTI, WATCH and a stream through redis-py, with and without its cluster mode."""

import sys

import redis
from redis.cluster import RedisCluster

mode, host, port, player = sys.argv[1:]
wallet, ledger = f"{player}:wallet", f"{player}:ledger"
if mode == "cluster":
    store = RedisCluster(host=host, port=int(port), decode_responses=True)
    # Before 6.2, a cluster's pipeline has no transactions, and they go through the client of the key's node.
    node = store.get_redis_connection(store.get_node_from_key(wallet))
else:
    store = node = redis.Redis(host=host, port=int(port), decode_responses=True)

funded = node.pipeline().set(wallet, 1000).ping().incrby(wallet, 0).execute()
assert funded == [True, True, 1000], funded
tries = 0


def buy(pipe):
    global tries
    tries += 1
    coins = int(pipe.get(wallet))
    if tries == 1:
        store.incr(wallet)
        store.decr(wallet)
    pipe.multi()
    pipe.set(wallet, coins - 300).xadd(ledger, {"coins": -300})


node.transaction(buy, wallet)
[(_, line)] = store.xrevrange(ledger, count=5)
print(tries, store.get(wallet), store.xlen(ledger), line["coins"])
