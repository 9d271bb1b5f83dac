"""Takes and releases redis-py's own lock, which is made of scripts, and runs a script of its own."""

import sys

from redis.cluster import RedisCluster

host, port, player = sys.argv[1:]
store = RedisCluster(host=host, port=int(port), decode_responses=True)

lock, rival = (store.lock(f"{player}:lock", timeout=60) for _ in range(2))
print(lock.acquire(blocking=False), rival.acquire(blocking=False), lock.extend(60), store.ttl(lock.name) > 60)
lock.release()
print(rival.acquire(blocking=False))
rival.release()

sha = store.script_load("return redis.call('INCRBY', KEYS[1], cjson.decode(ARGV[1]).by)")
print(store.evalsha(sha, 1, f"{player}:n", '{"by": 5}'))
