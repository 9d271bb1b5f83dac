"""One value with no good copy makes a split start over without end, which pushes every change out of the nodes' feeds.

Promises: "What has no good copy stays unreadable, and the rest of its chain goes on" (docs/storage.md); copies go past what is lost
(docs/protocol-recovery.md, D6); "You may ask for another number at any time" (docs/growing.md).
Steps: one save is bad on every replica. The operator splits its chain, which holds 3 MB, and 25 s later asks for the old number again.
A reader of the other chain's feed, which has one change to read, pauses meanwhile. The feeds may take 32 MiB.
Expected: the move ends, one way or the other. What comes: it copies the same rows several times a second for ever, status says that
no fix is needed, and the other chain's reader gets FELLOFF.
--control leaves one good copy.
"""
import os, signal, time
from lib import CONTROL, Cluster, run, say
from handover_lib import flip, insist, key_in, problems, status


def story():
    with Cluster(nodes=3, chains=2, init=["--replicas=3"], flags=lambda name: ["--feed-size=32MiB"]) as c:
        nodes, save = c.nodes(), key_in(16000, 16383)
        c.conn("n1", 30).many([("SET", f"s{i}", os.urandom(250).hex()) for i in range(10000)])
        assert c.ask("n1", "SET", save, "mark" + "s" * 4000) == "OK"
        c.stop(*nodes, how=signal.SIGINT)
        for node in nodes[:2] if CONTROL else nodes:
            assert flip(c.path(node + "/data"), "markss")
        c.start(*nodes)
        assert insist(c, "n1", "SET", c.keys[0], 1) == "OK"
        time.sleep(3)
        cursor = insist(c, "n1", "PICKET", "FEED", 0, "NEWEST")[0]
        assert insist(c, "n1", "SET", c.keys[0], 2) == "OK"

        c.must("chain", "split", "1", "--at", "12288")
        time.sleep(25)
        if status(c).get("moves"):
            c.must("settings", "--chains", "2")
            time.sleep(20)
        page = c.ask("n1", "PICKET", "FEED", 0, cursor)
        say("the other chain's feed:", str(page)[:90])
        if status(c).get("moves"):
            return f"after 45 s: {problems(c).split(' | ')[0][:110]}; the other chain's reader gets {str(page)[:7]}"


run(story)
