"""What the movein_* scripts share: real Redis and Valkey servers, `picket import`, and a relay that can hold bytes back."""
import threading
import contextlib, os, shutil, signal, subprocess, tempfile, time
from lib import Cluster, Conn, ENV, PICKET, Refused, now, say, until

VALKEY = os.environ.get("VALKEY_SERVER", "redis-server")


def small_cluster(**more):
    return Cluster(nodes=3, chains=4, init=["--replicas=3"], **more)


class Server(contextlib.AbstractContextManager):
    """One Redis or Valkey, which saves nothing unless it is told to."""

    def __init__(self, port, *flags, program="redis-server"):
        self.port, self.flags, self.program, self.dir = port, [str(f) for f in flags], program, tempfile.mkdtemp()
        self.start()

    def start(self):
        self.process = subprocess.Popen([self.program, "--port", str(self.port), "--bind", "127.0.0.1", "--save", "", "--dir", self.dir,
                                         "--repl-diskless-sync-delay", "0", *self.flags], stdout=subprocess.DEVNULL, group=self.port)
        until("Redis to start", self.connect, 20)

    def connect(self):
        with contextlib.suppress(OSError):
            self.conn = Conn(self.port, 60)
            return self.conn.ask("PING") == "PONG"

    def kill(self):
        self.process.kill()
        self.process.wait()

    def __exit__(self, *_):
        self.kill()
        shutil.rmtree(self.dir, ignore_errors=True)

    def ask(self, *words):
        reply = self.conn.ask(*words)
        if isinstance(reply, Refused):
            raise RuntimeError(f"Redis refused {words[0]}: {reply}")
        return reply

    def info(self):
        return dict(line.split(":", 1) for line in self.ask("INFO").splitlines() if ":" in line)

    def replicate(self, master):
        self.ask("REPLICAOF", "127.0.0.1", master.port)
        until("the replica", lambda: self.info().get("master_link_status") == "up" and f"port={self.port},state=online" in master.ask("INFO"))


def pipelined(conn, requests):
    return [reply for i in range(0, len(requests), 500) for reply in conn.many(requests[i:i + 500])]


def in_picket(c, keys):
    replies = pipelined(c.conn("n1", 30), [("GET", key) for key in keys])
    if errors := [r for r in replies if isinstance(r, Exception)]:
        raise RuntimeError(f"Picket refused a read: {errors[0]}")
    return replies


class Import(contextlib.AbstractContextManager):
    """A running `picket import`. lines has what it has printed."""

    def __init__(self, c, source, *flags, folder="import", addr=None):
        source = source if isinstance(source, str) else f"127.0.0.1:{source.port}"
        self.process = subprocess.Popen([PICKET, "import", "--from", source, "--addr", addr or f"127.0.0.1:{c.ports['n1']}", "--dir", c.path(folder), *flags],
                                        env=ENV, text=True, errors="replace", stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, group=22996)
        self.lines = []
        self.reader = threading.Thread(target=lambda: [self.lines.append(line.strip()) for line in self.process.stdout], daemon=True)
        self.reader.start()

    def says(self, *texts, within=20):
        """Returns the first line from now on that has one of the texts, or None."""
        start, end = len(self.lines), now() + within
        while now() < end:
            ended = not self.reader.is_alive()
            for line in self.lines[start:]:
                if any(text in line for text in texts):
                    return line
            if ended:
                return None
            time.sleep(0.02)

    def must_say(self, *texts, within=60):
        if not (line := self.says(*texts, within=within)):
            raise TimeoutError(f"the import never said {texts}; its last lines: {self.lines[-3:]}")
        return line

    def finish(self, timeout=150):
        code = self.process.wait(timeout)
        self.reader.join()
        say(f"picket import exited with {code}: {[line for line in self.lines if not line.startswith('importing')][-3:]}")
        return code

    def interrupt(self):
        if self.process.poll() is None:
            self.process.send_signal(signal.SIGINT)
        return self.finish()

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()


def left_out(c, folder="import"):
    with contextlib.suppress(FileNotFoundError), open(c.path(folder + "/left-out.txt"), errors="replace") as f:
        return f.read()
    return ""
