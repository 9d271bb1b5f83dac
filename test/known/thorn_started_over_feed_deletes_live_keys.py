"""After a lost chain's restore has started over with fewer slots, its feed deletes keys that are alive in another chain.

Promise (docs/feed.md): "Applied in order, they rebuild the data". docs/backup.md: a restored chain's feed "begins with the restored rows of its own slots".
Steps: the managers are down as a split ends. The source loses its disks, and the target's are unmounted. The source's restore is
interrupted. The target's disks come back, which ends the split. Its players write. The restore is run again, and starts over.
A reader then starts afresh, and builds a copy from `picket feed`.
--control has the target's disks come back before the first run, which is interrupted all the same.
"""
import json, os, signal, subprocess, time
from lib import CONTROL, ENV, MANAGERS, PICKET, Cluster, run, say, slot, until
from recover_lib import brief, chain, insist, next_cuts, start_archive, status, steps, stop_archive, tag_in


def story():
    with Cluster(nodes=6, chains=1, init=["--replicas=2"], flags=lambda _: ["--copy-rate=1MiB"]) as c:
        archive, players = c.path("archive"), [tag_in(0, 4000, f"p{i}-") for i in range(20)]
        for i in range(200):
            assert insist(c, "SET", f"save:{i}", os.urandom(30000)) == "OK"
        for player in players:
            assert insist(c, "SET", player + ":wallet", 1000) == "OK"
        start_archive(c, archive, "--every=1s")
        for player in players:
            buy = steps(("SPEND", player + ":wallet", 300), ("SADD", player + ":items", "sword"))
            assert isinstance(insist(c, "TXN", player, "order-1", *buy), list)
        next_cuts(c)
        stop_archive(c)

        c.must("settings", "--chains=2")
        until("the move", lambda: any(move["ordered"] for move in status(c).get("moves") or []))
        move = status(c)["moves"][0]
        source, target = (chain(c, move[end])["members"] for end in ("from", "to"))
        assert not set(source) & set(target)
        time.sleep(0.3)
        c.stop(*MANAGERS)
        time.sleep(8)
        c.stop(*source, *target)
        c.wipe(*source)
        for name in target:
            os.rename(c.path(name), c.path(name + ".unmounted"))
        c.start(*source, *target, *MANAGERS)
        until("the loss to show", lambda: all(chain(c, move[end]).get("lost") for end in ("from", "to")) and status(c)["leader"])

        def mount():
            c.stop(*target)
            c.wipe(*target)
            for name in target:
                os.rename(c.path(name + ".unmounted"), c.path(name))
            c.start(*target)
            until("the split to end", lambda: chain(c, 0)["slots"][1] < 16383)

        if CONTROL:
            mount()
        first = subprocess.Popen([PICKET, "restore", archive, "--chain=0", "--rate=1MiB", "--managers", c.managers], env=ENV, text=True,
                                 stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        for line in first.stdout:  # The upper half of the slots is sent last, and the control has none of it.
            if line.startswith("restoring:") and int(line.split()[-1][:-1]) >= (20 if CONTROL else 70):
                break
        first.send_signal(signal.SIGINT)
        say("the first run:\n" + brief(said := first.stdout.read()))
        assert "run it again" in said
        if not CONTROL:
            mount()
        upper = [f"save:{i}" for i in range(200) if slot(f"save:{i}") > 8191]
        for key in upper:
            assert insist(c, "SET", key, "new") == "OK"
        code, said = c.picket("restore", archive, "--chain=0")
        say(f"the second run exits with {code}:\n" + brief(said))
        assert code == 0
        say("status:", c.picket("status", "--wait=20s")[1].splitlines()[0])
        assert all(insist(c, "GET", key) == "new" for key in upper)
        read = subprocess.run([PICKET, "feed", "--from=oldest", "--once", "--addr", f"127.0.0.1:{c.ports['n1']}"], env=ENV, text=True, capture_output=True, timeout=60)
        assert read.returncode == 0, read.stderr
        copy, story_of = {}, {}
        for entry in map(json.loads, read.stdout.splitlines()):
            for change in entry["changes"]:
                if change[0] in ("SET", "DEL"):
                    copy[change[1]] = change[2] if change[0] == "SET" else None
                    story_of.setdefault(change[1], []).append((entry["chain"], change[0], "new" if copy[change[1]] == "new" else "old"))
        say("the feed has:", {str(story_of.get(key)) for key in upper})
        if wrong := [key for key in upper if copy.get(key) != "new"]:
            return f"a copy built from the feed is wrong on {len(wrong)} of the target's {len(upper)} keys, and has deleted {sum(copy.get(key) is None for key in wrong)}"


run(story)
