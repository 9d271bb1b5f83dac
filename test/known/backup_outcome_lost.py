"""A swap is pending at a backup, and is then DONE. Its home chain is lost once the other chain's feed and request-retention have
run out. Only `restore --chain --partial` works, and the buyer has paid but never gets the gems, which the seller has given.
With --down the other chain is down during the restore: the swap stays pending for good.
(--control: request-retention has not run out.)
"""
from lib import *
from backup_common import *


def story():
    with Cluster(nodes=10, chains=2, init=[] if CONTROL else ["--request-retention=2s"], flags=lambda n: ["--feed-retention=2s"]) as c:
        ann, bob, folder = f"{{{c.keys[0]}}}", f"{{{c.keys[1]}}}", c.path("backup")
        home, away = c.members(0), c.members(1)
        swap = (4, "GIVE", ann + ":coins", bob + ":coins", 300, 4, "GIVE", bob + ":gems", ann + ":gems", 5)
        assert insist(c, "n1", "SET", ann + ":coins", 1000) == "OK" and insist(c, "n1", "SET", bob + ":gems", 5) == "OK"
        c.cut([(a, b) for a in home for b in away])
        assert insist(c, home[0], "TRANSFER", ann, "swap-1", "NOWAIT", *swap) == "PENDING"
        c.must("backup", folder)
        c.cut()
        assert insist(c, home[0], "TRANSFER", ann, "swap-1", *swap) == "DONE"
        assert insist(c, home[0], "TRANSFER", ann, "later", 4, "GIVE", ann + ":coins", bob + ":tips", 1) == "DONE"
        for _ in range(30):
            insist(c, away[0], "SET", bob + ":save", "x" * 500000)
            time.sleep(1)
        c.must("purge", "--parallel=10")  # This empties the logs, as ordinary traffic would.
        lose(c, 0)
        down = away if "--down" in sys.argv else []
        c.stop(*down)
        code, said = c.picket("restore", folder, "--chain=0", "--partial", timeout=200)
        say(f"exit code {code}\n" + brief(said))
        c.start(*down)
        until("whole chains", c.whole)
        time.sleep(5)
        gems = [insist(c, home[0], "GET", p + ":gems") for p in (ann, bob)]
        outcome = insist(c, home[0], "OUTCOME", ann, "swap-1")
        say("coins:", [insist(c, home[0], "GET", p + ":coins") for p in (ann, bob)], "gems:", gems, "outcome:", outcome)
        if gems[0] != "5":
            return f"the swap was DONE, and its 5 gems are now nowhere; OUTCOME says {outcome}; TAGERASE gets {c.ask(home[0], 'TAGERASE', ann)}"


run(story)
