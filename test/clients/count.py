"""Counts in many slots with redis-py, in pipelines, until the key "stop" exists. Any error or wrong count ends it."""

import sys

from redis.cluster import RedisCluster

host, port = sys.argv[1:]
# After a MOVED to a new master, redis-py 4 forgets the slot's replicas but not their number, unless it reloads its map.
store = RedisCluster(host=host, port=int(port), read_from_replicas=True, reinitialize_steps=1)
keys = [f"py:{n}" for n in range(50)]
rounds = 0
while not store.exists("stop"):
    rounds += 1
    pipeline = store.pipeline()
    for key in keys:
        pipeline.incr(key)
    counts = pipeline.execute() + [int(store.get(key)) for key in keys]
    assert set(counts) == {rounds}, (rounds, counts)
    if rounds == 1:
        print("counting", flush=True)
