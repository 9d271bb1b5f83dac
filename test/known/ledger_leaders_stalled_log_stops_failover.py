"""Promise: with a manager majority, a chain goes on without a dead member.
Whatever reads the leading manager's standard error (journald, a container's log driver) stalls. It keeps the lead, and decides nothing more.
--control lets the reader go on. WHO=node stalls a node's log instead."""
import contextlib, os, time
from lib import CONTROL, Cluster, now, run, say, until
import threading


class Piped(Cluster):
    """Each process logs to a pipe, as under systemd or Docker."""
    stalled, pipes = set(), {}

    def start(self, *names):
        for name in names:
            if name not in self.pipes:
                os.mkfifo(self.path(name + ".log"))
                self.pipes[name] = os.open(self.path(name + ".log"), os.O_RDWR | os.O_NONBLOCK)
                threading.Thread(target=self.collect, args=(name,), daemon=True).start()
        super().start(*names)

    def collect(self, name):
        for _ in range(30000):
            with contextlib.suppress(BlockingIOError):
                name in self.stalled or os.read(self.pipes[name], 1 << 16)
            time.sleep(0.01)

    def stall(self, name):
        """The reader has stopped, and the pipe has filled up."""
        self.stalled.add(name)
        time.sleep(0.1)
        with contextlib.suppress(BlockingIOError):
            for _ in range(1 << 20):
                os.write(self.pipes[name], b"\n")


def story():
    os.environ.pop("KEEP_LOGS", None)
    with Piped(nodes=7, chains=8) as c:
        time.sleep(3)
        who = "n7" if os.environ.get("WHO") == "node" else c.status()["leader"]
        if not CONTROL:
            c.stall(who)
        failing = lambda: [r for r in c.each_chain("n3", "INCR") if not isinstance(r, int)]
        for victim in ("n1", "n2"):
            c.stop(victim)
            began = now()
            while (bad := failing()) and now() < began + 40:
                time.sleep(0.2)
            say(f"{now() - began:.1f} s after {victim} died, {len(bad)} of 8 chains refuse writes", bad[:1])
            if bad:
                code, said = c.picket("status")
                say("status exits with", code, "\n" + said[:900])
                c.stalled.clear()
                say("writes resume %.1f s after the log is read again" % until("writes", lambda: not failing()))
                return f"all three managers run, but {len(bad)} of 8 chains took no write for 40 s, since {who} could not write a log line"
            time.sleep(8)


run(story)
