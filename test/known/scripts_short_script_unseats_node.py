"""A script far within its limits freezes its head for seconds, so that node is thrown out of every chain that it is in.

Promise (docs/architecture.md, Threads; docs/commands.md, Limits): no request delays another chain's leases, and during a long write
"reads and other chains go on".
Steps: 400,000 players join a lobby, which is a set, and all but one leave. The cluster rests. A script then looks at the lobby 300
times (about 20,000 of its 5 million steps). There is no fault.
Expected: the script is answered, and no view changes. Comes: the head runs it under its lock, each look passes over all the removed members
uncharged, and the managers remove that node from all four chains.
--control has the players join and leave another set.
"""
import json, time
from lib import CONTROL, Cluster, Refused, now, run, say, until

SCRIPT = """
for try = 1, 300 do
  local waiting = redis.call('SMEMBERS', KEYS[1])
  if #waiting > 1 then return redis.call('SPOP', KEYS[1], 2) end
end
return 'nobody'"""


def story():
    with Cluster(3, 4, init=["--replicas=3"]) as c:
        def views():
            return [(chain["view"], chain["members"]) for chain in json.loads(c.picket("status", "--json")[1])["chains"]]

        conn, lobby = c.conn("n1", 30), "{%s}:lobby" % c.keys[0]
        busy = lobby + ":other" if CONTROL else lobby
        conn.many([("SADD", lobby, "me"), ("SADD", busy, "me")])
        for command in "SADD", "SREM":
            for first in range(0, 400000, 1000):
                players = [f"p:{i}" for i in range(first, first + 1000)]
                until(command, lambda: not isinstance(conn.ask(command, busy, *players), Refused))
        time.sleep(3)
        c.must("status", "--wait=60s")
        before, began = views(), now()
        head = before[0][1][0]
        reply = c.conn(head, 90).ask("EVAL", SCRIPT, 1, lobby)
        took = now() - began
        time.sleep(2)
        after = views()
        say(f"after {took:.1f} s at {head}: {reply}\n  before: {before}\n  after:  {after}")
        if changed := sum(a != b for a, b in zip(before, after)):
            return f"one script changed the views of {changed} of 4 chains, and after {took:.0f} s got: {reply}"


run(story)
