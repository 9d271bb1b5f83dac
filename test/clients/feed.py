"""Exports and erases a player with redis-py's cluster client, and prints what the change feed says of it."""
import sys

from redis.cluster import RedisCluster

host, port, player = sys.argv[1:]
r = RedisCluster(host=host, port=int(port), decode_responses=True)
chains = range(r.execute_command("PICKET", "CHAINS", target_nodes=RedisCluster.RANDOM))
cursors = [r.execute_command("PICKET", "FEED", chain, "NEWEST", target_nodes=RedisCluster.RANDOM)[0] for chain in chains]

r.execute_command("TXN", player, "order-1", 3, "SET", player + ":wallet", 700)
print(r.execute_command("TAGEXPORT", player), r.execute_command("TAGERASE", player))

for chain in chains:
    _, entries, _ = r.execute_command("PICKET", "FEED", chain, cursors[chain], target_nodes=RedisCluster.RANDOM)
    for _, _, requests, changes in entries:
        print(requests, changes)
