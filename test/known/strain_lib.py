"""What the strain_ scripts share."""
import contextlib, os, socket, subprocess, tempfile
from lib import encode, now
import collections, re, resource, selectors, threading

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def resident(c, name):
    """A process's own memory, in MiB."""
    with open(f"/proc/{c.running[name].pid}/status") as f:
        return next(int(line.split()[1]) >> 10 for line in f if line.startswith("RssAnon"))


def cpu_seconds(c, name):
    with open(f"/proc/{c.running[name].pid}/stat") as f:
        return sum(map(int, f.read().rsplit(")", 1)[1].split()[11:13])) / os.sysconf("SC_CLK_TCK")


def views(c):
    return [chain["view"] for chain in c.status()["chains"]]


def background(work, *args):
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


class Probe:
    """A polite client: one request at a time, with pauses. It keeps its longest wait and its errors."""

    def __init__(self, c, node, *words, pause=0.05, timeout=60):
        self.longest, self.errors, self.count, self.done = 0, [], 0, threading.Event()
        self.thread = background(self.loop, c.conn(node, timeout), words, pause)

    def loop(self, conn, words, pause):
        while not self.done.wait(pause):
            began = now()
            try:
                reply = conn.ask(*words)
            except OSError as error:
                reply = error
            self.longest, self.count = max(self.longest, now() - began), self.count + 1
            if isinstance(reply, Exception):
                self.errors.append(str(reply)[:90])
            if isinstance(reply, OSError):
                return

    def end(self):
        self.done.set()
        self.thread.join()
        return self

    def __str__(self):
        return f"{self.count} sent, the longest took {self.longest:.2f} s, {len(self.errors)} failed {sorted(set(self.errors))[:3] or ''}"


def peak_memory(c, name):
    """The most that a process has had resident, in MiB."""
    with open(f"/proc/{c.running[name].pid}/status") as f:
        return next((int(line.split()[1]) >> 10 for line in f if line.startswith("VmHWM")), 0)


def crowd(port, clients, request, seconds, patience=40):
    """So many clients each send request(i), which is bytes, and wait for its replies before they send it again.
    Returns a count of the rounds that ended ("done"), of the errors, and of the clients that never had their last reply."""
    end, counts, chooser = encode("ECHO", "the end"), collections.Counter(), selectors.DefaultSelector()
    for i in range(clients):
        s = socket.create_connection(("127.0.0.1", port))
        s.setblocking(False)
        chooser.register(s, selectors.EVENT_READ | selectors.EVENT_WRITE, [i, memoryview(request(i) + end), b""])
    began = now()
    while chooser.get_map() and now() < began + seconds + patience:
        for key, events in chooser.select(0.2):
            s, state = key.fileobj, key.data
            try:
                if events & selectors.EVENT_WRITE:
                    state[1] = state[1][s.send(state[1]):]
                    if not state[1]:
                        chooser.modify(s, selectors.EVENT_READ, state)
                if not events & selectors.EVENT_READ:
                    continue
                got = s.recv(1 << 20)
            except OSError:
                got = b""
            counts.update(e.decode() for e in re.findall(rb"-((?:UNAVAILABLE|INDOUBT|ERR|EXECABORT) [^\r]{0,60})", got))
            state[2] = (state[2] + got[-16:])[-16:]
            if got and not state[2].endswith(b"the end\r\n"):
                continue
            counts["done" if got else "closed"] += 1
            if got and now() < began + seconds:
                chooser.modify(s, selectors.EVENT_READ | selectors.EVENT_WRITE, [state[0], memoryview(request(state[0]) + end), b""])
            else:
                chooser.unregister(s)
                s.close()
    for key in list(chooser.get_map().values()):
        counts["unanswered"] += 1
        key.fileobj.close()
    return counts


def wire(requests):
    return b"".join(encode(*r) for r in requests)


@contextlib.contextmanager
def in_memory():
    """A folder in memory, so that no slow disk can be to blame."""
    with tempfile.TemporaryDirectory() as root:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8g", "none", root], check=True)
        try:
            yield root
        finally:
            subprocess.run(["umount", "-l", root])
