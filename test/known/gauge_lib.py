"""A cluster in three regions, made by `picket dev --regions`, whose relays add the delays."""
import contextlib, glob, os, re, select, signal, subprocess, tempfile, time
from lib import ENV, MANAGERS, PICKET, Cluster, slot


class Distant(Cluster):
    """Cuts do nothing here."""

    class Child:
        """A process that our `picket dev` has started."""
        def __init__(self, pid):
            self.fd = os.pidfd_open(pid)

        def send_signal(self, how):
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(self.fd, how)

        def wait(self, seconds):
            return 0 if select.select([self.fd], [], [], seconds)[0] else None

        def poll(self):
            return self.wait(0)

    def __init__(self, trips, nodes=6, chains=8, init=()):
        self.dir, self.running, self.binary, self.ports, self.argv = tempfile.mkdtemp(), {}, PICKET, {}, {}
        with open(self.path("dev.log"), "w") as log:
            self.dev = subprocess.Popen([PICKET, "dev", "--regions", "--round-trips", trips, "--port=22100", "--cache=64MiB", "--dir", self.path("dev"),
                                         f"--nodes={nodes}", f"--chains={chains}", *init], env=ENV, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        try:
            time.sleep(5)
            for pid in " ".join(open(p).read() for p in glob.glob(f"/proc/{self.dev.pid}/task/*/children")).split():
                with open(f"/proc/{pid}/cmdline") as f:
                    argv = f.read().split("\0")[:-1]
                name, port = (re.search(p, " ".join(argv))[1] for p in (r"--name[= ](\S+)", r"--listen[= ]\S+:(\d+)"))
                self.running[name], self.ports[name], self.argv[name] = self.Child(int(pid)), int(port), argv
            self.managers = ",".join(f"127.0.0.1:{self.ports[m]}" for m in MANAGERS)
            self.must("status", "--wait=60s")
            self.keys = [next(k for k in (f"k{i}" for i in range(10**6)) if c["slots"][0] <= slot(k) <= c["slots"][1]) for c in self.status()["chains"]]
        except BaseException:
            self.__exit__()
            raise

    def start(self, *names):
        for name in names:
            with open(self.path(name + ".log"), "a") as log:
                self.running[name] = subprocess.Popen(self.argv[name], stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=ENV)

    def log(self, name):
        return "".join(open(p, errors="replace").read() for p in glob.glob(self.path(f"**/{name}.log"), recursive=True))

    def __exit__(self, *_):
        self.stop(*list(self.running))
        self.dev.terminate()
        self.dev.wait(30)
        super().__exit__()
