"""Promise (docs/growing.md): "The cluster serves meanwhile" during a split, and "you may ask for another number at any time".
docs/storage.md: writes are refused only once a disk is down to its reserve; a copy that does not fit "is put off".
Steps: three nodes on disks of 600 MB hold 330 MB of saves in two chains. All is well, and small writes are taken. The operator
asks for four chains, and 20 s later, seeing NOSPACE, for two again. No client adds data: each only increments one counter.
Expected: the split is refused, put off or called off, and purchases go on. At the least they go on once two chains are asked for.
What comes: the copy fills every disk to its reserve, is thrown away, and starts again, for good. Nothing calls it off.
At each turn, every chain answers NOSPACE to writes for some seconds.
With --auto nobody asks for anything: the same data is in one chain, which splits by itself after a minute (150 s).
The control asks for no split."""
import os, shutil, subprocess, sys, time
from lib import CONTROL, Cluster, now, run, say, until

AUTO = "--auto" in sys.argv
NODES = ["n1", "n2", "n3"]


class OnSmallDisks(Cluster):
    def start(self, *names):
        for name in set(names) & set(NODES):
            os.makedirs(self.path(name))
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600M", "x", self.path(name)], check=True)
        super().start(*names)

    def __exit__(self, *_):
        self.stop(*list(self.running))
        for name in NODES:
            subprocess.run(["umount", self.path(name)])
        super().__exit__()


def story():
    with OnSmallDisks(nodes=3, chains=1 if AUTO and not CONTROL else 2, init=["--replicas=3"]) as c:
        def watch(seconds):
            end, answers = now() + seconds, []
            while now() < end:
                answers += c.each_chain("n1", "INCR")
                time.sleep(0.2)
            refused = sum(str(a).startswith("NOSPACE") for a in answers)
            moves = len(c.status().get("moves") or [])
            say(f"{refused} of {len(answers)} INCRs got NOSPACE; {moves} moves; MB free:", [shutil.disk_usage(c.path(n)).free >> 20 for n in NODES])
            return refused, len(answers), moves

        w = c.conn("n1", 60)
        for i in range(0, 16500, 100):
            until("room for the saves", lambda: set(w.many([("SET", f"save:{j}", "s" * 20000) for j in range(i, i + 100)])) == {"OK"})
        time.sleep(3)
        assert watch(5)[0] == 0 and not c.problems()
        if AUTO:
            watch(75)
        else:
            if not CONTROL:
                say("asking for 4 chains:", c.picket("settings", "--chains", "4")[0])
            watch(20)
            say("asking for 2 chains:", c.picket("settings", "--chains", "2")[0])
            watch(30)
        refused, sent, moves = watch(50)
        return refused and (f"with no client adding data, {refused} of {sent} INCRs got NOSPACE in the last 50 s, and {moves} moves are still under way; "
                            + ("nobody had asked for a split" if AUTO else "the split had been taken back 30 s before those began"))


run(story)
