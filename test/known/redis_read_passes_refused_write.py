"""A short chain refuses a pipeline's SET, but answers the GET of the same key behind it. redis-py then sends the SET again by itself.
No error is raised, and the replies are [OK, the old value]. Control: the managers keep their majority."""
from lib import *
import logging, threading
from redis.cluster import RedisCluster

logging.disable()


def story():
    with Cluster(6, 1) as c:
        for round in range(3):
            c.must("status", "--wait=60s")
            head, _, middle = c.members(0)[:3]
            r, replies = RedisCluster("127.0.0.1", c.ports[head], decode_responses=True), []
            keys = [f"name:{round}:{i}" for i in range(400)]
            for key in keys:
                r.set(key, "old")

            def rename(key):
                pipeline = r.pipeline()
                pipeline.set(key, "new")
                pipeline.get(key)
                with contextlib.suppress(Exception):  # One that raises an error is not judged.
                    replies.append(pipeline.execute())

            away = [] if CONTROL else ["m1", "m2"]
            c.send(signal.SIGSTOP, *away)
            c.stop(middle)
            time.sleep(3)
            c.send(signal.SIGCONT, *away)
            players = []
            while keys and (len(players) < 100 or not replies):
                players.append(threading.Thread(target=rename, args=(keys.pop(),)))
                players[-1].start()
                time.sleep(0.01)
            for player in players:
                player.join()
            wrong = replies.count([True, "old"])
            say(f"{len(players)} pipelines: {replies.count([True, 'new'])} right, {wrong} wrong")
            if wrong:
                return f"{wrong} pipelines of SET k new, GET k returned [OK, 'old'] with no error"
            c.start(middle)


run(story)
