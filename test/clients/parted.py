"""Sends a pipeline of two commands with redis-py, and prints their replies, one to a line.

    python3 parted.py HOST PORT FIRST SECOND

The socket stalls between the commands. Once the first has been answered, this prints "stalled", and waits for its input to end.
"""

import select
import sys

import redis
from redis.cluster import RedisCluster

host, port, first, second = sys.argv[1:]
store = RedisCluster(host, int(port), decode_responses=True)
base = getattr(redis.connection, "AbstractConnection", redis.connection.Connection)
send = base.send_packed_command


def send_in_parts(connection, command, *args, **options):
    data, last = b"".join(command), b"".join(connection.pack_command(*second.split()))
    if data == last or not data.endswith(last):
        return send(connection, command, *args, **options)
    base.send_packed_command = send
    send(connection, [data[:-len(last)]], *args, **options)
    select.select([connection._sock], [], [])
    print("stalled", flush=True)
    sys.stdin.read()
    return send(connection, [last], *args, **options)


base.send_packed_command = send_in_parts
pipeline = store.pipeline()
for command in (first, second):
    pipeline.execute_command(*command.split())
for reply in pipeline.execute(raise_on_error=False):
    print(str(reply).removeprefix("Command # 1 (" + first + ") of pipeline caused error: "))
