"""While the time is in doubt, a longer script that uses an undeclared key with a deadline is run again for ever, and never answered.

Promise (docs/scripts.md): while the time is in doubt, a script that needs a deadline gets UNAVAILABLE. A request for a chain in
trouble is held at most 1.5 s (docs/commands.md, Connections).
Steps: a player has a pass that lasts a day. Two of three nodes die, and the survivor restarts, so it doubts its clock. A script
sums a table of 20,000 scores (under a tenth of the steps allowed), and then reads the pass, which has the tag of its declared key.
Expected: UNAVAILABLE at once. Comes: no reply for as long as the doubt lasts, while the head runs the script over and over on a whole core.
--control sums 100 scores.
"""
import os
from lib import CONTROL, Cluster, run, say, until

SCRIPT = """
local scores, sum = {}, 0
for i = 1, tonumber(ARGV[1]) do scores[i] = i end
for _, score in ipairs(scores) do sum = sum + score end
if redis.call('EXISTS', KEYS[1] .. ':pass') == 1 then sum = 2 * sum end
return redis.call('INCRBY', KEYS[1], sum)"""


def story():
    with Cluster(3, 1, init=["--replicas=3"]) as c:
        head, *others = c.members(0)
        assert c.ask(head, "SET", "{p:42}:pass", "gold", "EX", 86400) == "OK"
        c.stop(*others)
        until("a chain of one", lambda: c.ask(head, "SET", "other", 1) == "OK")
        c.stop(head)
        c.start(head)
        until("writes", lambda: c.ask(head, "SET", "other", 1) == "OK")
        say("APPEND to the pass:", c.ask(head, "APPEND", "{p:42}:pass", ""))

        def cpu():
            with open(f"/proc/{c.running[head].pid}/stat") as f:
                return sum(map(int, f.read().split()[13:15])) / os.sysconf("SC_CLK_TCK")

        before = cpu()
        try:
            say("the script:", c.conn(head, 20).ask("EVAL", SCRIPT, 1, "{p:42}", 100 if CONTROL else 20000))
        except TimeoutError:
            return f"the script got no reply in 20 s, in which its node used {cpu() - before:.0f} s of CPU"


run(story)
