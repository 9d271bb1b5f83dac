"""A chain is halted, since a running node has 100 acknowledged writes that it lacks. Its members are then restarted 32 times, as in a crash loop.
The halt ends with no operator, and that node is overwritten (rule C5). In the control they are restarted 12 times."""
from known_common import *


def story():
    with Cluster(chains=1) as c:
        settle(c)
        c.cut([("n4", "n5")])
        until("a removal", lambda: len(c.members(0)) == 4)
        assert insist(c, "n1", "SET", "wallet", "old") == "OK"
        members = c.members(0)
        learner, = set(NODES) - set(members)
        snapshot(c, *members)
        for i in range(100):
            assert c.ask("n1", "SET", "wallet", f"paid-{i}") == "OK"
        until("the learner to have the writes", lambda: files_with(c.path(learner), "paid-99"), 30)
        time.sleep(2)
        c.stop(*NODES)
        c.cut()
        roll_back(c, *members)
        c.start(*members)
        assert insist(c, "n1", "SET", "later", 1) == "OK"
        c.start(learner)
        until("the halt", lambda: "two histories" in c.problems())
        for _ in range(12 if CONTROL else 34):
            c.stop(*members)
            c.start(*members)
            time.sleep(2.5)
        time.sleep(5)
        wallet, problems = c.ask(learner, "GET", "wallet"), c.problems()
        say("wallet:", wallet, "|", problems[:100])
        if wallet == "old":
            return f"the halt ended by itself, and {learner} lost its acknowledged writes though it ran throughout"


run(story)
